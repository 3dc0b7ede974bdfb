//! A device records an output with the time of its arrival, so after a stall its entries are older than several drains.

use std::collections::VecDeque;

use crate::segments::BlockReader;

/// Bounds the blocks that a reader holds in memory.
const MAX_DELAY_BLOCK_COUNT: usize = 256;

struct LateBlock {
    index: usize,
    /// The index of the first block that was drained after `start_ns`.
    due_index: usize,
    start_ns: i64,
}

/// The blocks that a host's reader has yet to read, and that have entries from before an earlier drain.
pub struct LateBlocks {
    blocks: VecDeque<LateBlock>,
    read_block_count: usize,
}

impl LateBlocks {
    pub fn from_blocks(reader: BlockReader) -> Self {
        let (mut blocks, mut drains_ns) = (VecDeque::new(), VecDeque::new());
        for (index, header) in reader.map(|block| block.header).enumerate() {
            // The times of different sessions are not comparable.
            if header.index == 0 {
                drains_ns.clear();
            }
            let delay_count = drains_ns.iter().rev().take_while(|&&drain_ns| drain_ns > header.start_ns).count();
            if delay_count > 1 {
                blocks.push_back(LateBlock { index, due_index: index - delay_count, start_ns: header.start_ns });
            }
            if drains_ns.len() == MAX_DELAY_BLOCK_COUNT {
                drains_ns.pop_front();
            }
            drains_ns.push_back(header.end_ns);
        }
        Self { blocks, read_block_count: 0 }
    }

    pub fn count_block(&mut self) {
        self.read_block_count += 1;
        self.blocks.pop_front_if(|block| block.index < self.read_block_count);
    }

    /// Lowers `watermark_ns` to the time of the earliest entry that is not yet read.
    pub fn limit_watermark_ns(&self, watermark_ns: i64) -> i64 {
        let pending = self.blocks.iter().take(MAX_DELAY_BLOCK_COUNT);
        let due = pending.filter(|block| block.due_index < self.read_block_count);
        due.map(|block| block.start_ns).fold(watermark_ns, i64::min)
    }
}
