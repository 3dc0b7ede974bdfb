//! How far to move a clock, given one reading of each witness.
//!
//! A round trip doesn't yield an offset but an interval that certainly contains it. A pause or an asymmetric delay
//! only widens the interval, and a clock moves only when the intervals exclude it, so neither looks like an offset.
//!
//! Far-off clocks are settled first: the largest cluster of agreeing witnesses wins. Inside that cluster the clock
//! takes the fault-tolerant midpoint, which one liar can't pull outside the range of the healthy clocks.

use arrayvec::ArrayVec;
use gerrow_record::Process;

use crate::MILLISECOND_NS;

/// Clocks further apart than this are in different clusters.
pub const CLUSTER_RADIUS_NS: i64 = 4 * MILLISECOND_NS;

/// Bounds on how far a witness's clock is ahead of this process's.
#[derive(Clone, Copy, Debug, Hash)]
pub struct Reading {
    pub witness: Process,
    pub lower_ns: i64,
    pub upper_ns: i64,
    pub synchronized: bool,
}

pub type Readings = ArrayVec<Reading, { Process::PEER_COUNT }>;

impl Reading {
    pub fn get_width_ns(&self) -> i64 {
        self.upper_ns - self.lower_ns
    }

    fn get_midpoint_ns(&self) -> i64 {
        self.lower_ns.midpoint(self.upper_ns)
    }

    fn is_near(&self, offset_ns: i64) -> bool {
        (self.lower_ns - CLUSTER_RADIUS_NS..=self.upper_ns + CLUSTER_RADIUS_NS).contains(&offset_ns)
    }
}

/// Bounds on how far the aircraft's time is ahead of this process's. They cross if the witnesses disagree.
#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    pub lower_ns: i64,
    pub upper_ns: i64,
}

impl Bounds {
    /// Discards the highest lower bound and the lowest upper bound, if `cluster` can spare them.
    pub fn from_cluster(cluster: &mut [Reading]) -> Self {
        let discarded_count = usize::from(cluster.len() >= 3);
        cluster.sort_by_key(|reading| -reading.lower_ns);
        let lower_ns = cluster[discarded_count].lower_ns;
        cluster.sort_by_key(|reading| reading.upper_ns);
        Self { lower_ns, upper_ns: cluster[discarded_count].upper_ns }
    }

    pub fn compute_correction_ns(self, round_trip_ns: i64) -> i64 {
        let Self { lower_ns, upper_ns } = self;
        if lower_ns > upper_ns {
            return lower_ns.midpoint(upper_ns);
        }
        // The intervals overlap. A pause can make the overlap wide, so the clock goes just inside its nearer edge.
        match (lower_ns > 0, upper_ns < 0) {
            (true, _) => lower_ns.midpoint(upper_ns.min(lower_ns + round_trip_ns)),
            (_, true) => upper_ns.midpoint(lower_ns.max(upper_ns - round_trip_ns)),
            _ => 0,
        }
    }
}

/// Returns the cluster of synchronized witnesses around each of them and around this process, with its center.
fn iter_clusters(readings: &[Reading]) -> impl Iterator<Item = (i64, Readings)> {
    let witnesses = || readings.iter().filter(|reading| reading.synchronized);
    let get_cluster =
        move |center_ns| (center_ns, witnesses().filter(|reading| reading.is_near(center_ns)).copied().collect());
    witnesses().map(Reading::get_midpoint_ns).chain([0]).map(get_cluster)
}

fn count_computers(cluster: &[Reading]) -> usize {
    cluster.iter().filter(|reading| reading.witness.is_computer()).count()
}

/// Returns whether two pairs of witnesses disagree. A liar can make each pair look like the majority to itself.
pub fn is_contested(readings: &[Reading]) -> bool {
    let iter_pairs = || iter_clusters(readings).filter(|(_, cluster)| cluster.len() >= 2);
    iter_pairs()
        .any(|(center_ns, _)| iter_pairs().any(|(_, other)| !other.iter().any(|reading| reading.is_near(center_ns))))
}

/// Returns the bounds of the leading cluster, if it has `min_size` witnesses. Among those with two computers, the one
/// with more sensors and actuators leads, which every computer counts alike. Of two equal clusters the later one leads,
/// since both would stay if each preferred its own.
pub fn follow_majority(readings: &[Reading], min_size: usize) -> Option<Bounds> {
    let (_, mut cluster) = iter_clusters(readings).filter(|(_, cluster)| cluster.len() >= min_size).max_by_key(
        |(center_ns, cluster)| {
            let computer_count = count_computers(cluster);
            let lead_ns = (center_ns - CLUSTER_RADIUS_NS).max(0);
            (computer_count >= 2, cluster.len() - computer_count, computer_count, lead_ns, -center_ns.abs())
        },
    )?;
    // The others follow the computers, so they would only damp them. P4: sensors must not lead a computer away from the lanes.
    let classes: [fn(Process) -> bool; 2] =
        [Process::is_computer, |witness| witness.is_computer() || witness.is_actuator()];
    for is_included in classes {
        if cluster.iter().filter(|reading| is_included(reading.witness)).count() >= 3 {
            cluster.retain(|reading| is_included(reading.witness));
        }
    }
    Some(Bounds::from_cluster(&mut cluster))
}

/// Returns the bounds when no cluster exists, as at a cold start: those of the median actuator, since actuators never
/// lie, or else those of the median computer. P4: an actuator that still has the frame time outranks the wall clocks of
/// those that have restarted.
pub fn choose_first_time(readings: &[Reading], may_use_computers: bool) -> Option<Bounds> {
    let find_median = |is_included: fn(&Reading) -> bool, min_count: usize| {
        let mut sorted: Readings = readings.iter().copied().filter(is_included).collect();
        sorted.sort_by_key(Reading::get_midpoint_ns);
        (sorted.len() >= min_count).then(|| sorted[sorted.len() / 2])
    };
    let chosen = find_median(|reading| reading.witness.is_actuator() && reading.synchronized, 1)
        .or(find_median(|reading| reading.witness.is_actuator(), 1))
        .or(find_median(|reading| reading.witness.is_computer(), 3).filter(|_| may_use_computers))?;
    Some(Bounds::from_cluster(&mut [chosen]))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn create_readings(offsets_ns: &[i64], half_width_ns: i64) -> Vec<Reading> {
        let create_reading = |(&offset_ns, witness)| Reading {
            witness,
            lower_ns: offset_ns - half_width_ns,
            upper_ns: offset_ns + half_width_ns,
            synchronized: true,
        };
        offsets_ns.iter().zip(Process::COMPUTERS).map(create_reading).collect()
    }

    #[test]
    fn a_pause_does_not_move_the_clock() {
        let readings = create_readings(&[-15 * MILLISECOND_NS; 5], 15 * MILLISECOND_NS + 50_000);
        assert_eq!(follow_majority(&readings, 3).unwrap().compute_correction_ns(100_000), 0);
    }

    #[test]
    fn a_far_off_clock_jumps_to_the_majority() {
        let hour_ns = 3_600_000 * MILLISECOND_NS;
        let readings = create_readings(&[0, hour_ns, hour_ns, hour_ns, -hour_ns], 50_000);
        assert_eq!(follow_majority(&readings, 3).unwrap().compute_correction_ns(100_000), hour_ns);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn one_liar_cannot_pull_a_clock_outside_the_healthy_range(
            healthy in prop::array::uniform3(-2 * MILLISECOND_NS..2 * MILLISECOND_NS),
            lie in prop_oneof![-20 * MILLISECOND_NS..20 * MILLISECOND_NS, -1_i64 << 60..1 << 60],
        ) {
            let offsets = [0, healthy[0], healthy[1], healthy[2], lie];
            let correction = follow_majority(&create_readings(&offsets, 0), 3).unwrap().compute_correction_ns(0);
            prop_assert!(offsets[..4].iter().any(|&offset| offset <= correction));
            prop_assert!(offsets[..4].iter().any(|&offset| offset >= correction));
        }
    }
}
