//! Aligns the hosts' clocks by frame time, which a cold start can step in either direction.

use std::collections::VecDeque;

use crate::Event;
use crate::segments::BlockReader;
use crate::writer::estimate_frame_time_ns;

/// A session's offset is the median over this many blocks, so that a clock's cold start or fault does not set it.
const ALIGNMENT_BLOCK_COUNT: usize = 64;
/// With several hosts, the offset follows their drift by this much a block. A larger difference is a step.
pub const MAX_SLEW_NS: i64 = 1_000_000;
const MAX_DRIFT_NS: u64 = 500_000_000;
/// A step that this many later blocks show too is a new frame time, which a host that restarts after it adopts as well.
/// One process's clock fault is corrected sooner.
pub const STEP_CONFIRMATION_COUNT: usize = 2;

pub fn is_within_drift(first_ns: i64, second_ns: i64) -> bool {
    first_ns.abs_diff(second_ns) < MAX_DRIFT_NS
}

/// A new offset, which applies from the first event that shows it, and at the latest from the host time `end_ns`.
#[derive(Clone, Copy)]
pub struct OffsetStep {
    pub offset_ns: i64,
    pub end_ns: i64,
}

impl OffsetStep {
    pub fn applies_to(self, time_ns: i64, event: &Event) -> bool {
        let shows_offset = |frame_time_ns: i64| is_within_drift(frame_time_ns.saturating_sub(time_ns), self.offset_ns);
        time_ns >= self.end_ns || estimate_frame_time_ns(event).is_some_and(shows_offset)
    }
}

/// Returns a session's initial offset from its blocks' `offsets_ns`. With `follows_steps`, later steps don't count.
pub fn estimate_first_offset_ns(offsets_ns: impl Iterator<Item = i64>, follows_steps: bool) -> Option<i64> {
    let mut offsets_ns: Vec<_> = offsets_ns.take(ALIGNMENT_BLOCK_COUNT).collect();
    let is_confirmed = |window: &&[i64]| window.iter().all(|&offset_ns| is_within_drift(offset_ns, window[0]));
    if follows_steps && let Some(&[first_ns, ..]) = offsets_ns.windows(STEP_CONFIRMATION_COUNT + 1).find(is_confirmed) {
        offsets_ns.retain(|&offset_ns| is_within_drift(offset_ns, first_ns));
    }
    offsets_ns.sort_unstable();
    offsets_ns.get(offsets_ns.len() / 2).copied()
}

#[derive(Clone, Copy)]
struct BlockOffset {
    block_index: usize,
    start_ns: i64,
    offset_ns: i64,
}

/// The backward steps that a host's reader has yet to pass. An event before one must not be aligned after it, or the
/// merge would hold back this host while the others run ahead.
#[derive(Default)]
pub struct BackwardSteps {
    steps: VecDeque<BlockOffset>,
    read_block_count: usize,
}

impl BackwardSteps {
    pub fn from_blocks(blocks: BlockReader) -> Self {
        let offsets = blocks.map(|block| block.header).enumerate().filter_map(|(block_index, header)| {
            Some(BlockOffset { block_index, start_ns: header.start_ns, offset_ns: header.frame_offset_ns? })
        });
        let (offsets, mut steps, mut previous_ns) = (offsets.collect::<Vec<_>>(), VecDeque::new(), i64::MIN);
        for window in offsets.windows(STEP_CONFIRMATION_COUNT + 1) {
            let offset_ns = window[0].offset_ns;
            if window.iter().all(|block| is_within_drift(block.offset_ns, offset_ns)) {
                if offset_ns < previous_ns && !is_within_drift(offset_ns, previous_ns) {
                    steps.push_back(window[0]);
                }
                previous_ns = offset_ns;
            }
        }
        Self { steps, read_block_count: 0 }
    }

    /// A block's events are released only after the next block is read.
    pub fn count_block(&mut self) {
        self.steps.pop_front_if(|step| step.block_index + 1 < self.read_block_count);
        self.read_block_count += 1;
    }

    pub fn align_time_ns(&self, time_ns: i64, offset_ns: i64) -> i64 {
        let pending =
            self.steps.iter().filter(|step| step.offset_ns.saturating_add_unsigned(MAX_DRIFT_NS) <= offset_ns);
        pending
            .map(|step| step.start_ns.saturating_add(step.offset_ns))
            .fold(time_ns.saturating_add(offset_ns), i64::min)
    }
}
