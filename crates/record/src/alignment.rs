//! Places the sessions of an aircraft's hosts on one time axis that never steps.
//!
//! Frame time steps at a cold start, in either direction, and the hosts adopt a step at different moments or not at
//! all. A host's own clock does not step. So each session keeps its clock, and frame time only gives the distance
//! between two sessions: the one at which they show the same frame times for longest.

use std::cmp::Reverse;
use std::ops::RangeInclusive;

use crate::block::BlockHeader;
use crate::segments::BlockReader;
use crate::{ClockId, FRAME_NS};

/// An offset is the median over this many blocks.
const MEDIAN_BLOCK_COUNT: usize = 64;
/// Fewer consecutive blocks with another offset are a delay or one process's clock fault, if the offset then returns.
const MIN_PERIOD_BLOCK_COUNT: usize = 3;
/// A starting host follows its own or a neighbor's wall clock until it learns the aircraft's frame time.
const MAX_PROVISIONAL_NS: i64 = 5_000_000_000;
/// A smaller change of the offset is drift.
const MIN_STEP_NS: u64 = 5 * FRAME_NS as u64;
const MAX_ERROR_NS: u64 = 500_000_000;
/// With several hosts, the offset follows their drift by this much a block.
const MAX_SLEW_NS: i64 = 1_000_000;

/// The readings of a clock between two of its steps.
#[derive(Clone, Copy)]
struct Period {
    start_ns: i64,
    end_ns: i64,
    /// Aligned time minus the clock's reading.
    shift_ns: i64,
    /// The host time from which it applies.
    host_start_ns: i64,
    block_count: usize,
    /// The host left it soon, so other hosts may have shown these frame times at another moment.
    is_provisional: bool,
}

impl Period {
    /// Negative if the periods are disjoint.
    fn measure_overlap_ns(&self, other: &Self) -> i64 {
        self.end_ns.min(other.end_ns).saturating_sub(self.start_ns.max(other.start_ns))
    }

    fn get_length_ns(&self) -> i64 {
        self.end_ns.saturating_sub(self.start_ns)
    }
}

/// One run of a host's writer.
#[derive(Clone)]
pub struct Session {
    pub clock: ClockId,
    /// Aligned time minus host time, as of the last block that was followed.
    pub offset_ns: i64,
    /// Frame time steps in the record, and the session is too short to show which of the frame times it followed.
    pub is_ambiguous: bool,
    /// The aligned time of the last drain.
    end_ns: i64,
    frame_periods: Vec<Period>,
    /// For each of those, each block's frame time, and by how much that leads the one which `offset_ns` implies. A step
    /// below `MIN_STEP_NS` leaves such a lead until the offset has followed it.
    leads_ns: Vec<Vec<(i64, i64)>>,
    wall_period: Period,
    first_header: BlockHeader,
    last_header: BlockHeader,
    /// Sessions with the same index have fixed distances.
    group_index: usize,
}

impl Session {
    pub fn get_start_unix_ns(&self) -> i64 {
        self.wall_period.start_ns
    }

    /// Starts at the session's first frame time, or without one at its wall time.
    fn from_headers(clock: ClockId, headers: &[BlockHeader]) -> Self {
        let (first, last) = (headers[0], headers[headers.len() - 1]);
        let (mut first_offset_ns, mut last_offset_ns, mut frame_periods) = (None, None, Vec::new());
        let runs = split_at_steps(headers);
        for (index, blocks) in runs.iter().enumerate() {
            let (start, end) = (blocks[0], blocks[blocks.len() - 1]);
            let (start_offset_ns, end_offset_ns) = (find_median_ns(blocks.iter()), find_median_ns(blocks.iter().rev()));
            first_offset_ns.get_or_insert(start_offset_ns);
            let shift_ns = last_offset_ns.unwrap_or(start_offset_ns).saturating_sub(start_offset_ns);
            last_offset_ns = Some(end_offset_ns.saturating_add(shift_ns));
            frame_periods.push(Period {
                start_ns: start.start_ns.saturating_add(start_offset_ns),
                end_ns: end.end_ns.saturating_add(end_offset_ns),
                shift_ns,
                host_start_ns: start.start_ns,
                block_count: blocks.len(),
                is_provisional: index + 1 < runs.len()
                    && end.end_ns.saturating_sub(start.start_ns) < MAX_PROVISIONAL_NS,
            });
        }
        let offset_ns = first_offset_ns.unwrap_or(first.wall_offset_ns);
        let wall_period = Period {
            start_ns: first.start_ns.saturating_add(first.wall_offset_ns),
            end_ns: last.end_ns.saturating_add(first.wall_offset_ns),
            shift_ns: offset_ns.saturating_sub(first.wall_offset_ns),
            host_start_ns: first.start_ns,
            block_count: headers.len(),
            is_provisional: false,
        };
        let end_ns = last.end_ns.saturating_add(last_offset_ns.unwrap_or(offset_ns));
        let session = Self {
            clock,
            offset_ns,
            is_ambiguous: false,
            end_ns,
            frame_periods,
            leads_ns: Vec::new(),
            wall_period,
            first_header: first,
            last_header: last,
            group_index: 0,
        };
        let mut follower = session.clone();
        let mut measure_lead = |header: &BlockHeader| {
            follower.follow_drift(header);
            let frame_time_ns = header.start_ns.midpoint(header.end_ns).saturating_add(header.get_offset_ns());
            (frame_time_ns, follower.measure_lead_ns(header))
        };
        let leads_ns = runs.iter().map(|blocks| blocks.iter().map(|header| measure_lead(header)).collect()).collect();
        Self { leads_ns, ..session }
    }

    /// For a session that began after the alignment was computed. It continues the frame time of `previous`.
    pub fn from_new_block(clock: ClockId, header: BlockHeader, previous: Option<&Self>) -> Self {
        let mut session = Self::from_headers(clock, &[header]);
        session.move_by(previous.map_or(0, |previous| previous.get_shift_ns(i64::MAX)));
        session
    }

    /// Returns aligned time minus frame time, at the host time `time_ns`.
    pub fn get_shift_ns(&self, time_ns: i64) -> i64 {
        let index = self.frame_periods.partition_point(|period| period.host_start_ns <= time_ns);
        self.frame_periods.get(index.saturating_sub(1)).unwrap_or(&self.wall_period).shift_ns
    }

    pub fn follow_drift(&mut self, header: &BlockHeader) {
        let error_ns = self.measure_lead_ns(header);
        if header.frame_offset_ns.is_some() && error_ns.unsigned_abs() < MAX_ERROR_NS {
            self.offset_ns = self.offset_ns.saturating_add(error_ns.clamp(-MAX_SLEW_NS, MAX_SLEW_NS));
        }
    }

    fn measure_lead_ns(&self, header: &BlockHeader) -> i64 {
        header.get_offset_ns().saturating_add(self.get_shift_ns(header.start_ns)).saturating_sub(self.offset_ns)
    }

    /// Returns the aligned start of the first block that shows a frame time.
    pub fn get_first_frame_ns(&self) -> Option<i64> {
        self.frame_periods.first().map(|period| period.start_ns.saturating_add(period.shift_ns))
    }

    /// Returns whether `later` has the same host clock. A reboot restarts that clock, and moves it against the wall clock.
    fn is_on_same_boot(&self, later: &Self) -> bool {
        let (last, first) = (self.last_header, later.first_header);
        self.clock.host == later.clock.host
            && last.end_ns <= first.start_ns
            && last.wall_offset_ns.abs_diff(first.wall_offset_ns) < MAX_ERROR_NS
    }

    /// Returns whether `later` soon follows on the same boot, and one of the two is short. Successive cold starts can
    /// repeat all of a short session's frame times, so its host's clock is the better evidence.
    fn is_quick_restart(&self, later: &Self) -> bool {
        let downtime_ns = later.first_header.start_ns.saturating_sub(self.last_header.end_ns);
        let length_ns = self.wall_period.get_length_ns().min(later.wall_period.get_length_ns());
        self.is_on_same_boot(later) && downtime_ns.max(length_ns) < MAX_PROVISIONAL_NS
    }

    /// Returns how far `later`, of the same boot, must move to continue this session's offset.
    fn measure_host_clock_error_ns(&self, later: &Self) -> i64 {
        self.end_ns.saturating_sub(self.last_header.end_ns).saturating_sub(later.offset_ns)
    }

    pub fn has_lasting_frame_time(&self) -> bool {
        self.frame_periods.iter().any(|period| period.get_length_ns() >= MAX_PROVISIONAL_NS)
    }

    fn find_first_lasting_period(&self) -> Option<Period> {
        self.frame_periods.iter().copied().find(|period| !period.is_provisional)
    }

    pub fn get_start_ns(&self) -> i64 {
        self.wall_period.start_ns.saturating_add(self.wall_period.shift_ns)
    }

    fn move_by(&mut self, distance_ns: i64) {
        let periods = self.frame_periods.iter_mut().chain([&mut self.wall_period]);
        for time_ns in periods.map(|period| &mut period.shift_ns).chain([&mut self.offset_ns, &mut self.end_ns]) {
            *time_ns = time_ns.saturating_add(distance_ns);
        }
    }
}

/// Returns the blocks of each frame time, without the short excursions from one.
fn split_at_steps(headers: &[BlockHeader]) -> Vec<Vec<&BlockHeader>> {
    let is_continuous = |first: &&BlockHeader, second: &&BlockHeader| {
        first.get_offset_ns().abs_diff(second.get_offset_ns()) < MIN_STEP_NS
    };
    let blocks: Vec<_> = headers.iter().filter(|header| header.frame_offset_ns.is_some()).collect();
    let mut periods: Vec<Vec<_>> = Vec::new();
    for run in blocks.chunk_by(is_continuous) {
        let last_long_index = periods.iter().rposition(|period| period.len() >= MIN_PERIOD_BLOCK_COUNT).unwrap_or(0);
        let resumed_index = (last_long_index..periods.len())
            .find(|&index| periods[index].last().is_some_and(|last| is_continuous(last, &run[0])));
        match resumed_index {
            Some(index) => {
                periods.truncate(index + 1);
                periods[index].extend(run);
            }
            None => periods.push(run.to_vec()),
        }
    }
    periods
}

fn find_median_ns<'a>(blocks: impl Iterator<Item = &'a &'a BlockHeader>) -> i64 {
    let mut offsets_ns: Vec<_> = blocks.take(MEDIAN_BLOCK_COUNT).map(|header| header.get_offset_ns()).collect();
    offsets_ns.sort_unstable();
    offsets_ns[offsets_ns.len() / 2]
}

/// Returns the sessions in the `blocks` of `host`, oldest first and not yet aligned.
pub fn list_sessions(host: u32, blocks: BlockReader) -> Vec<Session> {
    let segments = blocks.segments.clone();
    let get_clock = |segment_index: usize, session| ClockId { host, part: segments[segment_index].part, session };
    let mut blocks =
        blocks.map(|block| (get_clock(block.segment_index, block.header.session), block.header)).peekable();
    let mut sessions = Vec::new();
    while let Some(&(clock, _)) = blocks.peek() {
        let own = std::iter::from_fn(|| blocks.next_if(|(own, _)| *own == clock));
        sessions.push(Session::from_headers(clock, &own.map(|(_, header)| header).collect::<Vec<_>>()));
    }
    sessions
}

/// The indexes of a session and of one of its `frame_periods`.
type PeriodIndex = (usize, usize);

/// Aligns `sessions`, in which each host's are consecutive and oldest first.
pub fn align_sessions(sessions: &mut [Session]) {
    let has_step = sessions.iter().any(|session| session.frame_periods.len() > 1);
    for (index, session) in sessions.iter_mut().enumerate() {
        session.group_index = index;
        session.is_ambiguous = has_step && session.wall_period.get_length_ns() < MAX_PROVISIONAL_NS;
    }
    let overlaps = list_overlaps(sessions);
    let is_provisional = |index| get_period(sessions, index).is_provisional;
    let lasting_count = overlaps.partition_point(|&(first, second)| !is_provisional(first) && !is_provisional(second));
    join_groups_of_one_boot(sessions, Session::is_quick_restart);
    join_overlapping_groups(sessions, &overlaps[..lasting_count]);
    join_groups_of_one_boot(sessions, Session::is_on_same_boot);
    join_overlapping_groups(sessions, &overlaps[lasting_count..]);
    join_successive_groups(sessions);
    join_remaining_groups(sessions);
    unify_shifts(sessions, overlaps);
    // The axis starts at the first frame time that lasts.
    let periods = sessions.iter().flat_map(|session| &session.frame_periods);
    let origin = periods.max_by_key(|period| {
        (period.block_count.min(MEDIAN_BLOCK_COUNT / 2), Reverse(period.start_ns.saturating_add(period.shift_ns)))
    });
    let distance_ns = origin.map_or(0, |period| period.shift_ns.saturating_neg());
    sessions.iter_mut().for_each(|session| session.move_by(distance_ns));
}

fn get_period(sessions: &[Session], (session_index, period_index): PeriodIndex) -> Period {
    sessions[session_index].frame_periods[period_index]
}

/// Returns the pairs of periods that share frame times, the longer one first, in falling order of their evidence.
fn list_overlaps(sessions: &[Session]) -> Vec<(PeriodIndex, PeriodIndex)> {
    let list_indexes =
        |(index, session): (usize, &Session)| (0..session.frame_periods.len()).map(move |period| (index, period));
    let indexes = sessions.iter().enumerate().flat_map(list_indexes);
    let mut periods: Vec<_> = indexes.map(|index| (get_period(sessions, index), index)).collect();
    periods.sort_by_key(|(period, _)| period.start_ns);
    let get_wall_lead_ns = |(period, (index, _)): &(Period, PeriodIndex)| {
        period.shift_ns.saturating_sub(sessions[*index].wall_period.shift_ns)
    };
    let mut overlaps = Vec::new();
    for (position, first) in periods.iter().enumerate() {
        for second in periods[position + 1..].iter().take_while(|(period, _)| period.start_ns < first.0.end_ns) {
            // After a backward step a frame time occurs twice, and the wall clocks help to tell which one is shared.
            let factor = if get_wall_lead_ns(first).abs_diff(get_wall_lead_ns(second)) < MAX_ERROR_NS { 2 } else { 1 };
            let is_longer = first.0.get_length_ns() >= second.0.get_length_ns();
            let pair = if is_longer { (first.1, second.1) } else { (second.1, first.1) };
            let provisional_count = u8::from(first.0.is_provisional) + u8::from(second.0.is_provisional);
            let weight = first.0.measure_overlap_ns(&second.0).saturating_mul(factor);
            overlaps.push(((provisional_count, Reverse(weight)), pair));
        }
    }
    overlaps.sort_unstable();
    overlaps.into_iter().map(|(_, pair)| pair).collect()
}

/// Returns `distance_ns` if moving the group `moved` by it keeps each host's sessions in order with those of the group
/// `fixed`, and otherwise the nearest distance that does.
fn limit_distance_ns(sessions: &[Session], fixed: usize, moved: usize, distance_ns: i64) -> i64 {
    let members: Vec<_> = sessions.iter().filter(|session| [fixed, moved].contains(&session.group_index)).collect();
    let mut allowed_ns: RangeInclusive<i64> = i64::MIN..=i64::MAX;
    for [earlier, later] in members.array_windows().filter(|[earlier, later]| earlier.clock.host == later.clock.host) {
        let downtime_ns = later.get_start_ns().saturating_sub(earlier.end_ns);
        allowed_ns = match (earlier.group_index == moved, later.group_index == moved) {
            (false, true) => downtime_ns.saturating_neg().max(*allowed_ns.start())..=*allowed_ns.end(),
            (true, false) => *allowed_ns.start()..=downtime_ns.min(*allowed_ns.end()),
            _ => allowed_ns,
        };
    }
    distance_ns.min(*allowed_ns.end()).max(*allowed_ns.start())
}

fn merge_groups(sessions: &mut [Session], fixed: usize, moved: usize, distance_ns: i64) {
    for session in sessions.iter_mut().filter(|session| session.group_index == moved) {
        session.move_by(distance_ns);
        session.group_index = fixed;
    }
}

/// Returns how far the session of `second` must move to show the frame times that it shares with `first` when that does.
fn measure_distance_ns(sessions: &[Session], first: PeriodIndex, second: PeriodIndex) -> i64 {
    let periods = [first, second].map(|index| get_period(sessions, index));
    let shared_ns = periods[0].start_ns.max(periods[1].start_ns)..=periods[0].end_ns.min(periods[1].end_ns);
    let find_lead_ns = |(session_index, period_index): PeriodIndex| {
        let mut leads_ns = sessions[session_index].leads_ns[period_index].clone();
        let shared_count = leads_ns.iter().filter(|(time_ns, _)| shared_ns.contains(time_ns)).count();
        leads_ns.sort_by_key(|(time_ns, _)| time_ns.abs_diff(shared_ns.start().midpoint(*shared_ns.end())));
        leads_ns.truncate(shared_count.max(1));
        leads_ns.sort_by_key(|&(_, lead_ns)| lead_ns);
        leads_ns[leads_ns.len() / 2].1
    };
    let shift_ns = periods[0].shift_ns.saturating_sub(periods[1].shift_ns);
    shift_ns.saturating_sub(find_lead_ns(first)).saturating_add(find_lead_ns(second))
}

/// Returns the median of the distances that the overlaps of the same two groups give, near that of `overlaps[0]`. One
/// overlap can be wrong by a small step that only one of its sessions has followed.
fn find_agreed_distance_ns(sessions: &[Session], overlaps: &[(PeriodIndex, PeriodIndex)]) -> i64 {
    let get_groups = |first: PeriodIndex, second: PeriodIndex| [first, second].map(|own| sessions[own.0].group_index);
    let (groups, first_ns) =
        (get_groups(overlaps[0].0, overlaps[0].1), measure_distance_ns(sessions, overlaps[0].0, overlaps[0].1));
    let pairs = overlaps.iter().flat_map(|&(longer, shorter)| [(longer, shorter), (shorter, longer)]);
    let mut votes = Vec::from_iter(pairs.filter(|&(first, second)| get_groups(first, second) == groups).map(|pair| {
        let weight = get_period(sessions, pair.0).measure_overlap_ns(&get_period(sessions, pair.1)).max(1);
        (measure_distance_ns(sessions, pair.0, pair.1), weight)
    }));
    votes.retain(|(distance_ns, _)| distance_ns.abs_diff(first_ns) < MAX_ERROR_NS);
    votes.sort_unstable();
    let mut remaining_weight = votes.iter().fold(0_i64, |sum, &(_, weight)| sum.saturating_add(weight)) / 2;
    let median = votes.into_iter().find(|&(_, weight)| {
        remaining_weight = remaining_weight.saturating_sub(weight);
        remaining_weight < 0
    });
    median.map_or(first_ns, |(distance_ns, _)| distance_ns)
}

fn join_overlapping_groups(sessions: &mut [Session], overlaps: &[(PeriodIndex, PeriodIndex)]) {
    for (index, &(longer, shorter)) in overlaps.iter().enumerate() {
        let (fixed, moved) = (sessions[longer.0].group_index, sessions[shorter.0].group_index);
        if fixed == moved {
            continue;
        }
        let distance_ns = find_agreed_distance_ns(sessions, &overlaps[index..]);
        // A long period outweighs the host's clock, which stands still while a virtual machine is paused.
        let is_short = get_period(sessions, shorter).get_length_ns() < MAX_PROVISIONAL_NS;
        if limit_distance_ns(sessions, fixed, moved, distance_ns).abs_diff(distance_ns) < MIN_STEP_NS
            && !(is_short && contradicts_host_clock(sessions, fixed, moved, distance_ns))
        {
            merge_groups(sessions, fixed, moved, distance_ns);
        }
    }
}

/// Returns whether moving the group `moved` by `distance_ns` misplaces it against a session of the same boot in `fixed`.
fn contradicts_host_clock(sessions: &[Session], fixed: usize, moved: usize, distance_ns: i64) -> bool {
    let members: Vec<_> = sessions.iter().filter(|session| [fixed, moved].contains(&session.group_index)).collect();
    members.array_windows().any(|[earlier, later]| {
        let later_distance_ns = if later.group_index == moved { distance_ns } else { distance_ns.saturating_neg() };
        earlier.group_index != later.group_index
            && earlier.is_on_same_boot(later)
            && earlier.measure_host_clock_error_ns(later).abs_diff(later_distance_ns) > MAX_ERROR_NS
    })
}

/// Two sessions of one boot are as far apart as their host's clock says. The shortest downtimes have the least drift.
fn join_groups_of_one_boot(sessions: &mut [Session], is_pair: fn(&Session, &Session) -> bool) {
    let mut indexes: Vec<_> =
        (1..sessions.len()).filter(|&index| is_pair(&sessions[index - 1], &sessions[index])).collect();
    indexes
        .sort_by_key(|&index| sessions[index].first_header.start_ns.abs_diff(sessions[index - 1].last_header.end_ns));
    for index in indexes {
        let (earlier, later) = (&sessions[index - 1], &sessions[index]);
        let (fixed, moved) = (earlier.group_index, later.group_index);
        if fixed != moved {
            let distance_ns = earlier.measure_host_clock_error_ns(later);
            merge_groups(sessions, fixed, moved, limit_distance_ns(sessions, fixed, moved, distance_ns));
        }
    }
}

/// After a restart of all hosts, a session continues the frame time of its predecessor, or without one its wall time.
/// The nearest come first, so that no group is left to fit between two that are already joined.
fn join_successive_groups(sessions: &mut [Session]) {
    let get_periods = |sessions: &[Session], index: usize| {
        let (earlier, later) = (&sessions[index - 1], &sessions[index]);
        let periods = earlier.frame_periods.last().copied().zip(later.find_first_lasting_period());
        (periods.is_none(), periods.unwrap_or((earlier.wall_period, later.wall_period)))
    };
    let mut indexes: Vec<_> =
        (1..sessions.len()).filter(|&index| sessions[index - 1].clock.host == sessions[index].clock.host).collect();
    indexes.sort_by_key(|&index| {
        let (is_wall_time, (earlier, later)) = get_periods(sessions, index);
        (is_wall_time, later.start_ns.abs_diff(earlier.end_ns))
    });
    for index in indexes {
        let (fixed, moved) = (sessions[index - 1].group_index, sessions[index].group_index);
        if fixed != moved {
            let (_, (earlier, later)) = get_periods(sessions, index);
            let distance_ns = earlier.shift_ns.saturating_sub(later.shift_ns);
            merge_groups(sessions, fixed, moved, limit_distance_ns(sessions, fixed, moved, distance_ns));
        }
    }
}

/// A group that shares no frame time and no host with the others continues their nearest frame time, or without one their wall time.
fn join_remaining_groups(sessions: &mut [Session]) {
    let mut indexes: Vec<_> = (0..sessions.len()).collect();
    indexes.sort_by_key(|&index| Reverse(sessions[index].frame_periods.iter().map(Period::get_length_ns).max()));
    let Some(fixed) = indexes.first().map(|&index| sessions[index].group_index) else { return };
    for index in indexes {
        let (moved, has_frame_time) = (sessions[index].group_index, !sessions[index].frame_periods.is_empty());
        if moved == fixed {
            continue;
        }
        let list_periods = |session: &Session| match has_frame_time {
            true => session.frame_periods.clone(),
            false => vec![session.wall_period],
        };
        let own_periods = list_periods(&sessions[index]);
        let others = sessions.iter().filter(|session| session.group_index == fixed).flat_map(list_periods);
        let pairs = others.flat_map(|other| own_periods.iter().map(move |own| (own, other)));
        let nearest = pairs.max_by_key(|(own, other)| own.measure_overlap_ns(other));
        let distance_ns = nearest.map_or(0, |(own, other)| other.shift_ns.saturating_sub(own.shift_ns));
        merge_groups(sessions, fixed, moved, distance_ns);
    }
}

/// Each host measures a step with an error of its own. A period that lies mostly in a longer one takes the shift of
/// that, so the errors do not add up.
fn unify_shifts(sessions: &mut [Session], mut overlaps: Vec<(PeriodIndex, PeriodIndex)>) {
    overlaps.sort_by_key(|&(longer, _)| Reverse(get_period(sessions, longer).get_length_ns()));
    let mut unified = std::collections::BTreeSet::new();
    for (longer_index, index) in overlaps {
        let (longer, period) = (get_period(sessions, longer_index), get_period(sessions, index));
        if longer.shift_ns.abs_diff(period.shift_ns) < MIN_STEP_NS
            && period.measure_overlap_ns(&longer) > period.get_length_ns() / 2
            && unified.insert(index)
        {
            sessions[index.0].frame_periods[index.1].shift_ns = longer.shift_ns;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND_NS: i64 = 1_000_000_000;
    const HOUR_S: i64 = 3600;

    /// The true times of consecutive blocks of one second, and frame time minus those times.
    type Blocks = (std::ops::Range<i64>, Option<i64>);

    /// Asserts that every session is aligned to its true time plus one constant. With `has_reboots`, each session has a
    /// host clock and a wall clock of its own.
    #[track_caller]
    fn assert_aligned(hosts: &[&[&[Blocks]]], has_reboots: bool) {
        let (mut sessions, mut skews_ns) = (Vec::new(), Vec::new());
        for (host, own_sessions) in (0..).zip(hosts) {
            for (session, periods) in (0..).zip(*own_sessions) {
                let skew_ns = (i64::from(host) * 10 + if has_reboots { session as i64 } else { 0 }) * 1000 * SECOND_NS;
                let create_header = |time_s: i64, lead_s: Option<i64>| BlockHeader {
                    start_ns: time_s * SECOND_NS + skew_ns,
                    end_ns: (time_s + 1) * SECOND_NS + skew_ns,
                    frame_offset_ns: lead_s.map(|lead_s| lead_s * SECOND_NS - skew_ns),
                    wall_offset_ns: 7 * skew_ns,
                    ..<_>::default()
                };
                let blocks =
                    periods.iter().flat_map(|(times_s, lead_s)| times_s.clone().map(|time_s| (time_s, *lead_s)));
                let headers: Vec<_> = blocks.map(|(time_s, lead_s)| create_header(time_s, lead_s)).collect();
                sessions.push(Session::from_headers(ClockId { host, part: 0, session }, &headers));
                skews_ns.push(skew_ns);
            }
        }
        align_sessions(&mut sessions);
        let errors_s: Vec<_> =
            sessions.iter().zip(skews_ns).map(|(session, skew_ns)| (session.offset_ns + skew_ns) / SECOND_NS).collect();
        assert_eq!(errors_s, vec![errors_s[0]; errors_s.len()]);
    }

    #[test]
    fn only_a_short_session_in_a_record_with_a_step_is_ambiguous() {
        let list_ambiguities = |step_s: i64| {
            let create_session = |host, times_s: std::ops::Range<i64>| {
                let create_header = |time_s: i64| BlockHeader {
                    start_ns: time_s * SECOND_NS,
                    end_ns: (time_s + 1) * SECOND_NS,
                    frame_offset_ns: Some(if time_s < 10 { 0 } else { step_s * SECOND_NS }),
                    ..<_>::default()
                };
                Session::from_headers(ClockId { host, ..<_>::default() }, &Vec::from_iter(times_s.map(create_header)))
            };
            let mut sessions = [create_session(0, 0..20), create_session(1, 5..8)];
            align_sessions(&mut sessions);
            sessions.map(|session| session.is_ambiguous)
        };
        assert_eq!(list_ambiguities(0), [false, false]);
        assert_eq!(list_ambiguities(-5), [false, true]);
    }

    #[test]
    fn short_session_is_aligned_by_the_frame_time_that_it_adopted() {
        let steady: &[&[Blocks]] = &[&[(0..30, Some(0))]];
        for provisional_end_s in [12, 13] {
            for lead_s in [-HOUR_S, -1, 5] {
                let short = [(10..provisional_end_s, Some(lead_s)), (provisional_end_s..14, Some(0))];
                assert_aligned(&[steady, &[&[(0..5, Some(0))], &short, &[(20..30, Some(0))]]], true);
            }
        }
    }

    #[test]
    fn short_session_is_not_placed_by_a_frame_time_that_its_host_s_clock_contradicts() {
        let steady: &[&[Blocks]] = &[&[(0..30, Some(0))]];
        for lead_s in [-2, 5] {
            assert_aligned(&[steady, &[&[(0..5, Some(0))], &[(10..12, Some(lead_s))], &[(20..30, Some(0))]]], false);
        }
    }

    /// Steps below `MIN_STEP_NS` split no period.
    #[test]
    fn session_is_aligned_by_the_offset_that_a_longer_one_had_at_the_time() {
        let create_session = |host, times_s: std::ops::Range<i64>| {
            let create_header = |time_s: i64| BlockHeader {
                start_ns: time_s * SECOND_NS,
                end_ns: (time_s + 1) * SECOND_NS,
                frame_offset_ns: Some((time_s / 10 - 3).max(0) * 4 * FRAME_NS),
                ..<_>::default()
            };
            let headers = Vec::from_iter(times_s.map(create_header));
            (Session::from_headers(ClockId { host, ..<_>::default() }, &headers), headers)
        };
        let [(long, headers), (short, _)] = [create_session(0, 0..60), create_session(1, 52..58)];
        let mut sessions = [long, short];
        align_sessions(&mut sessions);
        headers[..55].iter().for_each(|header| sessions[0].follow_drift(header));
        let error_ns = sessions[0].offset_ns - sessions[1].offset_ns;
        assert!(error_ns.abs() < FRAME_NS / 2, "{error_ns}");
    }

    /// The first host's second session overlaps the second host's third for longer than its second.
    #[test]
    fn short_sessions_that_repeat_frame_times_keep_the_distance_of_their_host_s_clock() {
        let first: &[&[Blocks]] = &[&[(-20..3, Some(0))], &[(4..8, Some(HOUR_S))], &[(10..12, Some(HOUR_S - 5))]];
        let second: &[&[Blocks]] = &[&[(-20..3, Some(0))], &[(5..7, Some(HOUR_S))], &[(9..13, Some(HOUR_S - 5))]];
        assert_aligned(&[first, second], false);
    }

    #[test]
    fn sessions_of_one_boot_keep_their_distance_when_frame_time_steps_between_them() {
        for lead_s in [-HOUR_S, 2, HOUR_S] {
            let onboard: &[&[Blocks]] = &[&[(0..10, Some(0))], &[(15..25, Some(lead_s))]];
            let gateway: &[&[Blocks]] = &[&[(0..10, None)], &[(15..25, Some(lead_s))]];
            assert_aligned(&[onboard, onboard, gateway], false);
        }
    }
}
