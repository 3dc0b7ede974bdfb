//! Removing any interval of a correct record violates none of P1 to P5, and hides no violation that lies elsewhere.
//!
//! Each case writes a flight to the disks of several hosts, with random faults of their records, and checks the files.

use std::fs;
use std::ops::Range;
use std::path::Path;

use gerrow_checker::{Promise, Report, check_record};
use gerrow_law::create_reference_law;
use gerrow_record::*;
use proptest::prelude::*;
use proptest::sample::select;
use tempfile::tempdir_in;

use crate::flight::*;

/// A gap excuses what is within a second of it, and is known to within a block.
const MARGIN_FRAMES: u64 = 80;
const BLOCK_FRAMES: u64 = 10;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Cause {
    /// The writer stops, and then starts a new session on a new clock.
    PowerCut,
    FullDisk,
    /// The ring of the process with this index among the host's drops its events.
    Overflow(usize),
}

#[derive(Clone, Debug)]
struct Removal {
    /// Bit N is set for host N.
    host_mask: u32,
    frames: Range<u64>,
    cause: Cause,
}

#[derive(Clone, Debug)]
struct Layout {
    kind: FlightKind,
    topology: Topology,
    host_count: u32,
    missed: Range<u64>,
}

impl Layout {
    fn create_flight(&self) -> Flight {
        let Self { kind, topology, host_count, ref missed } = *self;
        let reset = missed.end - missed.start >= 5;
        let mut flight = Flight::from_plan(Plan { topology, missed: missed.clone(), reset, ..<_>::default() });
        let placement = vec![(0..=Process::AIRFRAME.get_index() as u32).map(|index| index % host_count).collect()];
        flight.manifest = Manifest { kind, host_count, placement, ..flight.manifest };
        flight.events.retain(|timed| kind != FlightKind::Up || timed.process != Process::RUNNER);
        for (position, frame) in [(2, 1650), (3, 1850)] {
            flight.add_command(&create_release(&format!("drop-{frame}")), position, frame);
        }
        flight
    }
}

/// Returns the process to whose ring `author` writes.
fn get_ring_owner(author: Process, kind: FlightKind) -> Process {
    match author {
        Process::CLIENT if kind == FlightKind::Up => Process::GATEWAY,
        _ if Process::DEVICES.contains(&author) => Process::AIRFRAME,
        _ => author,
    }
}

fn write_host(directory: &Path, flight: &Flight, host_index: u32, removals: &[Removal]) {
    let mut manifest = Manifest { host_index, ..flight.manifest.clone() };
    let mut events = flight.sort_events();
    events.retain(|timed| manifest.get_host(0, timed.process) == host_index);
    let mut rings = Vec::from_iter(events.iter().map(|timed| get_ring_owner(timed.process, manifest.kind)));
    rings.retain(|&owner| owner.is_onboard() || [Process::GATEWAY, Process::AIRFRAME].contains(&owner));
    rings.sort();
    rings.dedup();
    let removals = Vec::from_iter(removals.iter().filter(|removal| removal.host_mask >> host_index & 1 == 1));
    let has_cause = |cause, frame| removals.iter().any(|own| own.cause == cause && own.frames.contains(&frame));
    let list_full_rings = |frame| {
        let indexes = removals.iter().filter(|own| own.frames.contains(&frame)).filter_map(|own| match own.cause {
            Cause::Overflow(index) => index.checked_rem(rings.len()),
            _ => None,
        });
        Vec::from_iter(indexes.map(|index| rings[index]))
    };
    let (mut writer, mut skew_ns, mut events) = (None, 0, events.into_iter().peekable());
    let (series, moved_series) = (directory.join("record/aircraft-0"), directory.join("moved"));
    for frame in 900..=FRAMES.end {
        let end_ns = get_time_ns(frame + 1, 0);
        let own_events = Vec::from_iter(std::iter::from_fn(|| events.next_if(|timed| timed.time_ns < end_ns)));
        if has_cause(Cause::PowerCut, frame) {
            writer = None;
            continue;
        }
        let is_start = writer.is_none();
        let writer = writer.get_or_insert_with(|| {
            manifest.start_record(directory).unwrap();
            manifest.write_file(directory).unwrap();
            // The wall clock stands still here, so only a large step shows the reader that this is another boot.
            skew_ns += i64::from(host_index + 1) * 3_600_000_000_000;
            RecordWriter::open_directory(directory, 1, DEFAULT_MAX_RECORD_BYTES).unwrap()
        });
        let mut append_event = |process, time_ns: i64, event| {
            writer.append_event(0, &TimedEvent { process, time_ns: time_ns + skew_ns, event });
        };
        let (full_rings, start_ns) = (list_full_rings(frame), get_time_ns(frame, 0));
        for owner in list_full_rings(frame - 1).into_iter().filter(|owner| !full_rings.contains(owner)) {
            append_event(owner, start_ns, Event::Gap { event_count: 1 });
        }
        // A real process sets its clock at its start and every few frames.
        for &owner in rings.iter().filter(|&&owner| owner != Process::AIRFRAME && !full_rings.contains(&owner)) {
            if is_start || frame % BLOCK_FRAMES == 0 {
                append_event(owner, start_ns, Event::Clock { frame_time_ns: start_ns });
            }
        }
        for TimedEvent { process, time_ns, event } in own_events {
            if !full_rings.contains(&get_ring_owner(process, manifest.kind)) {
                let event =
                    if let Event::Clock { .. } = event { Event::Clock { frame_time_ns: time_ns } } else { event };
                append_event(process, time_ns, event);
            }
        }
        if frame % BLOCK_FRAMES == BLOCK_FRAMES - 1 {
            // The supervisor marks each ring that it finds full.
            full_rings.iter().for_each(|&owner| append_event(owner, end_ns - 1, Event::Gap { event_count: 0 }));
            let is_full = has_cause(Cause::FullDisk, frame) && fs::rename(&series, &moved_series).is_ok();
            is_full.then(|| fs::write(&series, "").unwrap());
            writer.write_blocks(end_ns + skew_ns);
            if is_full {
                fs::remove_file(&series).unwrap();
                fs::rename(&moved_series, &series).unwrap();
            }
        }
    }
    if let Some(writer) = writer {
        let dropped_block_count = writer.finish_record(get_time_ns(FRAMES.end + 1, 0) + skew_ns);
        manifest.finish_record(directory, &[0], dropped_block_count);
        manifest.write_file(directory).unwrap();
    }
}

fn check_flight(flight: &Flight, removals: &[Removal]) -> Report {
    // The manifests of all cases need thousands of fsyncs.
    let directories = Vec::from_iter((0..flight.manifest.host_count).map(|_| tempdir_in("/dev/shm").unwrap()));
    (0..).zip(&directories).for_each(|(index, directory)| write_host(directory.path(), flight, index, removals));
    check_record(&Record::open_directories(&directories).unwrap(), &create_reference_law()).unwrap()
}

fn list_violations(report: &Report) -> Vec<(Promise, &str)> {
    let violations = report.violations.iter().filter(|violation| violation.promise != Promise::Record);
    violations.map(|violation| (violation.promise, violation.detail.as_str())).collect()
}

/// Breaks `promise` in `frame`. Returns a part of the expected violation.
fn plant_violation(flight: &mut Flight, promise: Promise, frame: u64) -> &'static str {
    match promise {
        Promise::P1 => {
            flight.remove_events(&Process::CHANNELS[..2], frame..frame + 1);
            "has the votes of 1 healthy channels"
        }
        Promise::P2 => {
            flight.add_command(&create_release("repeated"), 4, frame);
            flight.add_command(&create_release("repeated"), 4, frame + 1);
            "`repeated` executed again"
        }
        Promise::P3 => {
            let spec = create_release("unexecuted");
            flight.add_command(&spec, 4, frame);
            flight.events.retain(|timed| !matches!(&timed.event, Event::Effect { id, .. } if *id == spec.id));
            "but did not execute"
        }
        _ => {
            flight.remove_events(&Process::LANES[..1], frame..frame + 1);
            "neither applied nor marked missed"
        }
    }
}

fn generate_layout() -> impl Strategy<Value = Layout> {
    let topologies = select(&[Topology::ONE_LANE, Topology::THREE_LANES]);
    (select(&[FlightKind::Run, FlightKind::Up]), topologies, select(&[1, 2, 3, 5, 7]), select(&[0, 3, 5, 40])).prop_map(
        |(kind, topology, host_count, missed_count)| Layout {
            kind,
            topology,
            host_count,
            missed: 1300..1300 + missed_count,
        },
    )
}

fn generate_removals() -> impl Strategy<Value = Vec<Removal>> {
    let cause = prop_oneof![Just(Cause::PowerCut), Just(Cause::FullDisk), (0..16_usize).prop_map(Cause::Overflow)];
    let start =
        prop_oneof![920..FRAMES.end, CLIMB_FRAME - 3..CLIMB_FRAME + 3, 1297..1310_u64, DROP_FRAME - 3..DROP_FRAME + 3];
    let host_mask = prop_oneof![(0..7).prop_map(|index| 1_u32 << index), 1..128_u32];
    let removal = (host_mask, start, prop_oneof![1..12_u64, 1..700_u64], cause)
        .prop_map(|(host_mask, start, length, cause)| Removal { host_mask, frames: start..start + length, cause });
    prop::collection::vec(removal, 1..4)
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 100,
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        failure_persistence: None,
        ..<_>::default()
    })]

    #[test]
    fn removed_intervals_violate_no_promise(layout in generate_layout(), removals in generate_removals()) {
        let report = check_flight(&layout.create_flight(), &removals);
        prop_assert_eq!(list_violations(&report), []);
    }

    #[test]
    fn removed_intervals_hide_no_violation_elsewhere(
        layout in generate_layout(),
        mut removals in generate_removals(),
        promise in select(&[Promise::P1, Promise::P2, Promise::P3, Promise::P4]),
        frame in prop_oneof![1110..1290_u64, 1350..1990_u64],
    ) {
        removals.retain(|Removal { frames, .. }| frames.end + MARGIN_FRAMES < frame || frame + MARGIN_FRAMES < frames.start);
        let mut flight = layout.create_flight();
        let expected = plant_violation(&mut flight, promise, frame);
        let report = check_flight(&flight, &removals);
        let violations = list_violations(&report);
        prop_assert!(violations.iter().any(|(own, detail)| *own == promise && detail.contains(expected)), "{violations:?}");
    }
}
