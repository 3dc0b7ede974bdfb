//! Statuses and aircraft for tests and benchmarks, also those of other crates.

mod mock_aircraft;

pub use self::mock_aircraft::MockAircraft;
use gerrow_record::Topology;
use gerrow_uplink::{AircraftMode, AircraftStatus, Health, ProcessStatus};

pub fn create_healthy_status() -> AircraftStatus {
    let create_process_status = |process| ProcessStatus {
        process,
        pid: Some(100_000),
        health: Health::Healthy,
        active: false,
        age_ns: Some(1),
        recent_votes: u64::MAX,
        sample: None,
        mismatch: None,
    };
    let processes = Topology::ONE_LANE.iter_onboard().map(create_process_status).collect();
    AircraftStatus {
        mode: AircraftMode::Flying,
        frame_time_ns: Some(1),
        accepts_commands: true,
        processes,
        surfaces: None,
        reporting_lane: None,
        missed_frames: None,
        lateness_samples: [None; 3],
        gaps: Vec::new(),
        unrecorded: Vec::new(),
        links: Vec::new(),
        round_trip_ns: None,
        max_round_trip_ns: 1_420_000_000,
        is_outdated: false,
    }
}
