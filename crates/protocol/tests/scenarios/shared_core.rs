//! Aircraft with three lanes whose processes all wait for one core (journal/decisions/overload.md).

use std::collections::BTreeMap;

use gerrow_harness::Step;
use gerrow_protocol::config::Tuning;
use gerrow_record::{FRAME_NS, Frame, Process, Topology};

use crate::harness::*;

const AIRCRAFT_COUNT: i64 = 12;
/// The CPU time of a wake-up, in units of one datagram's. A process's caches are cold once it has not run for a while.
const WARM_WAKEUP_COST: i64 = 1;
const COLD_WAKEUP_COST: i64 = 4;
const CACHE_LIFETIME_NS: i64 = 3 * MILLISECOND_NS;

struct ScheduledAircraft {
    aircraft: Aircraft,
    /// Its world's time minus the core's.
    offset_ns: i64,
    last_wakeups_ns: BTreeMap<Process, i64>,
}

/// Runs the onboard processes in the order in which they become ready. The aircraft's frames are evenly spread.
struct SharedCore {
    fleet: Vec<ScheduledAircraft>,
    now_ns: i64,
    datagram_cost_ns: i64,
    /// In units of one datagram's CPU time.
    total_cost: i64,
}

impl SharedCore {
    /// Returns a core on which fault-free frames take `demand_percent` of the time.
    fn start_with_demand(demand_percent: i64) -> Self {
        let start_aircraft = |index: i64| {
            let mut aircraft = Aircraft::new(Topology::THREE_LANES, Frame(90_000_000_000));
            aircraft.tuning = Tuning::SEVERAL_HOSTS;
            aircraft.start_all();
            // The aircraft's periodic messages must not coincide.
            aircraft.run_frames(100 + 7 * index as u64);
            aircraft.run_for(FRAME_NS * index / AIRCRAFT_COUNT);
            aircraft.traffic.clear();
            ScheduledAircraft { offset_ns: aircraft.world.get_now_ns(), aircraft, last_wakeups_ns: BTreeMap::new() }
        };
        let fleet = (0..AIRCRAFT_COUNT).map(start_aircraft).collect();
        let mut core = Self { fleet, now_ns: 0, datagram_cost_ns: 10_000, total_cost: 0 };
        core.run_frames(40);
        core.datagram_cost_ns = 40 * FRAME_NS * demand_percent / 100 / core.total_cost;
        core
    }

    /// Returns how many outputs were missed. The last frame of each aircraft may be counted by the next call.
    fn run_frames(&mut self, frame_count: i64) -> i64 {
        let (end_ns, output_count) = (self.now_ns + frame_count * FRAME_NS, self.count_outputs());
        while self.now_ns < end_ns {
            let steps = self.fleet.iter_mut().filter_map(|scheduled| {
                let (time_ns, step) = scheduled.aircraft.world.find_next_step()?;
                Some((time_ns - scheduled.offset_ns, step, scheduled))
            });
            let (ready_ns, step, scheduled) = steps.min_by_key(|&(ready_ns, ..)| ready_ns).unwrap();
            let Aircraft { world, script } = &mut scheduled.aircraft;
            self.now_ns = self.now_ns.max(ready_ns);
            world.advance_time(self.now_ns + scheduled.offset_ns, script);
            world.take_step(step, script);
            if let Step::Wakeup(process) = step
                && process.is_onboard()
            {
                let last_ns = scheduled.last_wakeups_ns.insert(process, self.now_ns);
                let is_warm = last_ns.is_some_and(|last_ns| self.now_ns - last_ns <= CACHE_LIFETIME_NS);
                let cost = if is_warm { WARM_WAKEUP_COST } else { COLD_WAKEUP_COST } + script.traffic.len() as i64;
                self.total_cost += cost;
                self.now_ns += cost * self.datagram_cost_ns;
            }
            script.traffic.clear();
        }
        frame_count * AIRCRAFT_COUNT - (self.count_outputs() - output_count)
    }

    fn count_outputs(&self) -> i64 {
        self.fleet.iter().map(|scheduled| scheduled.aircraft.history.applied_frames.len() as i64).sum()
    }
}

/// When a late lane asked for repair at once, 40% of all later frames were missed at 80%.
#[test]
fn p4_busy_core_recovers_from_a_stall_within_half_a_second() {
    for demand_percent in [70, 80] {
        let mut core = SharedCore::start_with_demand(demand_percent);
        core.now_ns += 30 * MILLISECOND_NS;
        core.run_frames(25);
        let missed_count = core.run_frames(100);
        assert!(missed_count < AIRCRAFT_COUNT, "{missed_count} missed frames at {demand_percent}%");
    }
}

#[test]
#[should_panic(expected = "bug 664: the core has not recovered")]
fn p4_nearly_full_core_recovers_from_a_stall_within_two_seconds() {
    for demand_percent in [90, 95] {
        let mut core = SharedCore::start_with_demand(demand_percent);
        for _ in 0..2 {
            core.now_ns += 30 * MILLISECOND_NS;
            core.run_frames(100);
            let missed_count = core.run_frames(50);
            assert!(
                missed_count < AIRCRAFT_COUNT,
                "bug 664: the core has not recovered: {missed_count} missed frames at {demand_percent}%"
            );
        }
    }
}
