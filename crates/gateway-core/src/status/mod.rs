//! What operators are shown of an aircraft.
//!
//! Alerts follow from the health of processes, never from single frames. A 30 ms pause delays one heartbeat by far
//! less than the timeout that makes a process silent, so it raises none.

mod links;
mod navigation;
mod samples;

use gerrow_api::{
    Aircraft, AircraftDetail, AlertLevel, FrameStrip, GapState, NamedValues, ProcessState, SensorState, TelemetryPoint,
};
use gerrow_law::{Envelope, Field, FieldList, LawDescription, RetainedLayout, SettingWords};
use gerrow_protocol::message::{FrameRecord, LaneReport};
use gerrow_record::{CommandAction, FRAME_NS, Frame, Process, Role};
use gerrow_uplink::{AircraftMode, AircraftStatus, Gap, GapCause, Health, ProcessStatus};

use links::describe_link;
pub use links::is_uplink_down;
pub(crate) use links::list_link_alerts;
pub use navigation::find_position;
use samples::SampleSet;

use crate::setpoints::{compute_range, list_violations};

/// A lane's summary is normally at most this old. The surface reports a new setpoint at once.
const SURFACE_REPORT_INTERVAL_FRAMES: u64 = 10;

/// Returns whether the difference between two statuses is worth an event.
pub fn has_changed(previous: &AircraftStatus, current: &AircraftStatus) -> bool {
    fn get_key(status: &ProcessStatus) -> (Health, Option<u32>, bool, Option<&str>) {
        (status.health, status.pid, status.active, status.mismatch.as_deref())
    }
    let get_gap_key = |gap: &Gap| (gap.actuator, gap.is_progressing, std::mem::discriminant(&gap.cause));
    (previous.mode, previous.accepts_commands, previous.is_outdated)
        != (current.mode, current.accepts_commands, current.is_outdated)
        || previous.unrecorded != current.unrecorded
        || list_link_alerts(previous) != list_link_alerts(current)
        || is_link_too_slow(previous) != is_link_too_slow(current)
        || is_storage_failing(previous) != is_storage_failing(current)
        || previous.gaps.iter().map(get_gap_key).ne(current.gaps.iter().map(get_gap_key))
        || previous.processes.iter().map(get_key).ne(current.processes.iter().map(get_key))
}

/// Returns `status` as it is `elapsed_ns` later without news.
pub fn advance_status(mut status: AircraftStatus, elapsed_ns: i64) -> AircraftStatus {
    status.processes.iter_mut().flat_map(|process| &mut process.age_ns).for_each(|age_ns| *age_ns += elapsed_ns);
    status.frame_time_ns = status.frame_time_ns.map(|time_ns| time_ns.saturating_add(elapsed_ns));
    status
}

pub fn get_setpoints(status: &AircraftStatus) -> Option<SettingWords> {
    Some(status.surfaces.as_ref()?.summary?.setpoints)
}

/// Returns whether only an operator can end `gap`.
pub fn is_waivable(gap: &Gap) -> bool {
    !gap.is_progressing && matches!(gap.cause, GapCause::MarkUnproven | GapCause::RecordMissing { .. })
}

/// Returns the gaps that are worth an alert. An aircraft that is not heard has its own.
pub fn iter_stalled_gaps(status: &AircraftStatus) -> impl Iterator<Item = &Gap> {
    let is_heard = matches!(status.mode, AircraftMode::Flying | AircraftMode::SafeState);
    status.gaps.iter().filter(move |gap| is_heard && !gap.is_progressing)
}

pub fn summarize_aircraft(number: u32, status: &AircraftStatus, envelope: &Envelope) -> Aircraft {
    let safe_state_cause = (status.mode == AircraftMode::SafeState).then(|| explain_safe_state(status).to_owned());
    let mut alerts = list_alerts(status);
    let violations = get_setpoints(status).map(|setpoints| list_violations(envelope, setpoints)).unwrap_or_default();
    alerts.extend(violations.into_iter().map(|reason| (AlertLevel::Warning, reason)));
    let describe_gap = |gap: &Gap| GapState {
        actuator: gap.actuator,
        cause: gap.cause.to_string(),
        is_recovering: gap.is_progressing,
        is_waivable: is_waivable(gap),
    };
    let describe_process = |process: &ProcessStatus| ProcessState {
        name: process.process.get_lane().map_or(process.process, |_| Process::SURFACES),
        lane: process.process.get_lane(),
        pid: process.pid,
        health: process.health,
        active: process.active,
        age_ms: get_age_ms(process),
    };
    Aircraft {
        number,
        tail_number: None,
        mode: status.mode,
        frame: status.frame_time_ns.map(|time_ns| Frame::from_time_ns(time_ns).0),
        alert: alerts.first().map_or(AlertLevel::None, |&(level, _)| level),
        alert_reasons: alerts.into_iter().map(|(_, reason)| reason).collect(),
        unacknowledged_alert: None,
        accepts_commands: status.accepts_commands,
        gaps: status.gaps.iter().map(describe_gap).collect(),
        healthy_channel_count: count_healthy(status, &Process::CHANNELS),
        active_controller: (0..2).find(|&index| get_process(status, Process::CONTROLLERS[usize::from(index)]).active),
        safe_state_cause,
        missed_frame_count: status.missed_frames.map(|missed| missed.count),
        missed_since_frame: status.missed_frames.map(|missed| missed.first_frame.0),
        record_failing: !status.unrecorded.is_empty(),
        setpoints: status.surfaces.as_ref().and_then(|report| Some(report.summary?.setpoints)),
        data_age_ms: get_report_age_ms(status)
            .map(|age_ms| age_ms + compute_summary_lag_ms(status) + estimate_downlink_delay_ms(status)),
        links: status.links.iter().map(describe_link).collect(),
        processes: status.processes.iter().map(describe_process).collect(),
    }
}

pub fn describe_aircraft(summary: Aircraft, status: &AircraftStatus, law: &LawDescription) -> AircraftDetail {
    let create_strip = |process, mask: u64| FrameStrip {
        process,
        frames: format!("{mask:064b}"),
        age_ms: get_age_ms(get_process(status, process)),
    };
    let mut recent_frames =
        Process::CHANNELS.map(|channel| create_strip(channel, get_process(status, channel).recent_votes)).to_vec();
    let report = status.surfaces.as_ref();
    let applied_strip = create_strip(Process::SURFACES, report.map_or(0, |report| report.recent_applied));
    recent_frames.push(FrameStrip { age_ms: get_report_age_ms(status), ..applied_strip });

    let record = report.and_then(|report| report.applied.as_ref());
    let SampleSet { frame: sample_frame, samples, flags, selection } = SampleSet::from_status(status, law);
    let sensors: [_; 3] = std::array::from_fn(|index| SensorState {
        name: Process::SENSORS[index],
        used: flags.used >> index & 1 == 1,
        invalid: flags.invalid >> index & 1 == 1,
        frozen: flags.frozen >> index & 1 == 1,
        disagreeing: flags.disagreeing >> index & 1 == 1,
        values: name_values(&law.sensor_fields, samples[index].as_deref()),
    });
    let current = summary.setpoints.or(Some(law.initial_settings));
    let name_range = |action: CommandAction| Some((action.to_string(), compute_range(&law.envelope, action, current)?));
    let output = match status.mode {
        _ if is_surface_silent(status) => None,
        AircraftMode::SafeState => Some(&*law.safe_output),
        _ => record.map(|record| &*record.output),
    };
    let selection = selection.unwrap_or_default();
    // The setpoints are the surface's, so a record that changes one counts as applied only once the surface reports it.
    let get_applied_frame = |record: &FrameRecord| match report.and_then(|report| report.summary) {
        Some(last) if last.setpoints != record.setpoints => last.frame.min(record.frame).0,
        _ => record.frame.0,
    };
    AircraftDetail {
        summary,
        recent_frames,
        applied_frame: record.map(get_applied_frame),
        sample_frame: sample_frame.map(|frame| frame.0),
        sample_age_ms: get_sample_age_ms(status, sample_frame),
        samples: name_numbers(&law.sensor_fields, &selection),
        navigation: navigation::describe_navigation(&law.sensor_fields, &selection),
        telemetry: name_telemetry(record, law),
        sensors: sensors.into(),
        setpoint_ranges: CommandAction::iter_settings().filter_map(name_range).collect(),
        output: name_values(&law.output_fields, output),
    }
}

fn name_telemetry(record: Option<&FrameRecord>, law: &LawDescription) -> NamedValues {
    let mut telemetry = name_values(&law.telemetry_fields, record.map(|record| &*record.telemetry));
    if let Some(record) = record.filter(|record| !record.retained.is_empty()) {
        let numbers = RetainedLayout::new(law).find_retained_numbers(&record.retained);
        telemetry.extend(name_numbers(&law.retained_fields, &numbers.unwrap_or_default()));
    }
    telemetry
}

/// Returns the point to store for `status`, which was current at `time_unix_ms`. Its samples are not
/// [shortened](Field::shorten_number), since each is stored in its field's type.
pub fn create_telemetry_point(
    status: &AircraftStatus,
    law: &LawDescription,
    time_unix_ms: u64,
) -> Option<TelemetryPoint> {
    let SampleSet { frame, selection, .. } = SampleSet::from_status(status, law);
    let (selection, settings) = (selection.unwrap_or_default(), serde_json::to_value(get_setpoints(status)).ok()?);
    let settings = settings.as_object().into_iter().flatten();
    Some(TelemetryPoint {
        time_unix_ms: time_unix_ms.saturating_sub(get_sample_age_ms(status, frame)?),
        samples: law.sensor_fields.iter().map(|field| field.name.clone()).zip(selection.iter().copied()).collect(),
        setpoints: settings.filter_map(|(name, value)| Some((name.clone(), value.as_f64()?))).collect(),
        telemetry: name_telemetry(status.surfaces.as_ref().and_then(|report| report.applied.as_ref()), law),
        position: navigation::describe_navigation(&law.sensor_fields, &selection).position,
    })
}

fn get_sample_age_ms(status: &AircraftStatus, sample_frame: Option<Frame>) -> Option<u64> {
    Some(convert_to_ms(status.frame_time_ns? - sample_frame?.get_start_ns()) + estimate_downlink_delay_ms(status))
}

fn describe_fault(status: &AircraftStatus, process: Process) -> &'static str {
    let flags = status.surfaces.as_ref().map(LaneReport::get_sensor_faults).unwrap_or_default();
    match process.get_role() {
        Role::Sensor(index) if flags.absent >> index & 1 == 1 => "is faulty: no output has its samples",
        Role::Sensor(index) if flags.invalid >> index & 1 == 1 => "is faulty: its samples are invalid",
        Role::Sensor(index) if flags.frozen >> index & 1 == 1 => "is faulty: its values are frozen",
        Role::Sensor(index) if flags.disagreeing >> index & 1 == 1 => "is faulty: it disagrees with the other sensors",
        // The sensor itself reports that. No record has a flag for it if all samples are invalid.
        Role::Sensor(_) => "is faulty: its samples are invalid",
        Role::Surfaces => "is faulty: it gets no report from the surface, or it is partitioned from the bus",
        Role::DiscreteActuator => "is faulty: its device does not reply, or it is partitioned from the bus",
        Role::Controller(_) => "is faulty: it is partitioned from the bus",
        _ => "is faulty",
    }
}

/// Returns the most severe first.
pub fn list_alerts(status: &AircraftStatus) -> Vec<(AlertLevel, String)> {
    let mut alerts = Vec::new();
    match status.mode {
        AircraftMode::Flying => {}
        AircraftMode::Starting => alerts.push((AlertLevel::Warning, "not yet flying".into())),
        AircraftMode::Connecting => {
            alerts.push((AlertLevel::Warning, "the gateway is connecting to the aircraft".into()))
        }
        AircraftMode::SafeState => {
            alerts.push((AlertLevel::Critical, format!("safe state: {}", explain_safe_state(status))));
        }
        AircraftMode::Unreachable => alerts.push((AlertLevel::Critical, "no report from the aircraft".into())),
    }
    let has_contact = status.processes.iter().any(|process| process.health != Health::Silent);
    for &ProcessStatus { process, health, ref mismatch, .. } in &status.processes {
        let problem = match (mismatch, health) {
            (Some(part), _) => format!("runs a different {part}"),
            (None, Health::Starting) => "is starting".into(),
            (None, Health::Faulty) => describe_fault(status, process).into(),
            (None, Health::Silent) if has_contact => "is silent".into(),
            (None, Health::Silent | Health::Healthy) => continue,
        };
        let has_spare = !process.is_actuator() || process.get_lane().is_some() && has_lane_majority(status);
        let is_critical = !has_spare && !status.mode.is_initial();
        let level = if is_critical { AlertLevel::Critical } else { AlertLevel::Warning };
        let lane = process.get_lane().filter(|_| iter_lanes(status).count() > 1);
        let lane = lane.map(|lane| format!(" lane {lane}")).unwrap_or_default();
        alerts.push((level, format!("{}{lane} {problem}", process.get_name())));
    }
    for gap in iter_stalled_gaps(status) {
        let level = if is_waivable(gap) { AlertLevel::Critical } else { AlertLevel::Warning };
        alerts.push((level, format!("{gap}; it takes only generated IDs")));
    }
    if let Some(names) = format_processes(&status.unrecorded) {
        alerts.push((AlertLevel::Warning, format!("the flight record of {names} is not being written")));
    }
    if is_storage_failing(status) {
        alerts.push((AlertLevel::Warning, "the airframe can't write its checkpoint".into()));
    }
    alerts.extend(list_link_alerts(status));
    if has_contact && is_link_too_slow(status) {
        let reason = "the ground round trip exceeds max_ground_round_trip_ms, so commands expire on the link";
        alerts.push((AlertLevel::Critical, reason.into()));
    }
    if status.is_outdated {
        let reason = "the gateway is overloaded and drops this aircraft's reports, so its status is out of date";
        alerts.push((AlertLevel::Critical, reason.into()));
    }
    alerts.sort_by_key(|&(level, _)| std::cmp::Reverse(level));
    alerts
}

fn format_processes(processes: &[Process]) -> Option<String> {
    let (first, others) = processes.split_first()?;
    Some(if others.is_empty() { first.to_string() } else { format!("{first} and {} more", others.len()) })
}

pub(crate) fn is_link_too_slow(status: &AircraftStatus) -> bool {
    status.round_trip_ns > Some(status.max_round_trip_ns)
}

/// A link that is too slow may be congested, and then all its delay can lie in one direction.
fn estimate_downlink_delay_ms(status: &AircraftStatus) -> u64 {
    convert_to_ms(status.round_trip_ns.unwrap_or(0) / if is_link_too_slow(status) { 1 } else { 2 })
}

fn is_storage_failing(status: &AircraftStatus) -> bool {
    status.surfaces.as_ref().is_some_and(|report| report.is_storage_failing)
}

fn is_surface_silent(status: &AircraftStatus) -> bool {
    status.surfaces.as_ref().is_some_and(|report| report.is_surface_silent)
}

fn explain_safe_state(status: &AircraftStatus) -> &'static str {
    // A law fails on every channel when no sensor is left, so the sensors come before the channels.
    if is_surface_silent(status) {
        "the surface does not report, so its output is unknown"
    } else if count_healthy(status, &Process::SENSORS) == 0 {
        "no healthy sensor"
    } else if count_healthy(status, &Process::CHANNELS) < 2 {
        "fewer than two healthy channels"
    } else if count_healthy(status, &Process::CONTROLLERS) == 0 {
        "no healthy controller"
    } else if !has_lane_majority(status) {
        "no healthy majority of the lanes of actuator:surfaces"
    } else if status.surfaces.as_ref().is_some_and(|report| !report.has_flown()) {
        "actuator:surfaces has restarted"
    } else {
        "no voted output reaches actuator:surfaces"
    }
}

fn get_process(status: &AircraftStatus, process: Process) -> &ProcessStatus {
    status.processes.iter().find(|status| status.process == process).expect("every aircraft has this process")
}

fn get_age_ms(process: &ProcessStatus) -> Option<u64> {
    process.age_ns.map(convert_to_ms)
}

/// A lane that is starting sends fresh heartbeats while another's report is shown.
fn get_report_age_ms(status: &AircraftStatus) -> Option<u64> {
    let is_source = |lane: &&ProcessStatus| status.reporting_lane.is_none_or(|source| source == lane.process);
    iter_lanes(status).filter(is_source).filter_map(get_age_ms).min()
}

/// Returns by how much the surface's word was overdue when the lane reported it, as after that lane's partition.
fn compute_summary_lag_ms(status: &AircraftStatus) -> u64 {
    let report = status.surfaces.as_ref().filter(|report| report.has_started() && !report.safe_state);
    let lag_frames = report.and_then(|report| Some(report.frame.count_since(report.summary?.frame)));
    lag_frames.unwrap_or(0).saturating_sub(SURFACE_REPORT_INTERVAL_FRAMES).saturating_mul(convert_to_ms(FRAME_NS))
}

fn convert_to_ms(age_ns: i64) -> u64 {
    age_ns.max(0) as u64 / 1_000_000
}

fn iter_lanes(status: &AircraftStatus) -> impl Iterator<Item = &ProcessStatus> {
    status.processes.iter().filter(|status| status.process.get_lane().is_some())
}

fn has_lane_majority(status: &AircraftStatus) -> bool {
    2 * iter_lanes(status).filter(|lane| lane.health == Health::Healthy).count() > iter_lanes(status).count()
}

fn count_healthy(status: &AircraftStatus, processes: &[Process]) -> u32 {
    processes.iter().filter(|&&process| get_process(status, process).health == Health::Healthy).count() as u32
}

fn name_values(fields: &[Field], values: Option<&[f32]>) -> NamedValues {
    name_numbers(fields, &fields.decode_words(values.unwrap_or_default()))
}

fn name_numbers(fields: &[Field], numbers: &[f64]) -> NamedValues {
    let present = fields.iter().zip(numbers).filter(|(field, number)| !(number.is_nan() && field.group.is_some()));
    present.map(|(field, &number)| (field.name.clone(), field.shorten_number(number))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::create_healthy_status;

    /// Bug 824.
    #[test]
    fn data_age_is_that_of_the_lane_whose_report_is_shown() {
        let mut status = AircraftStatus { reporting_lane: Some(Process::LANES[1]), ..create_healthy_status() };
        let starting_lane = get_process(&status, Process::LANES[0]).clone();
        status.processes.push(ProcessStatus { process: Process::LANES[1], age_ns: Some(650_000_000), ..starting_lane });
        let envelope = gerrow_law::create_reference_law().get_description().envelope;
        assert_eq!(summarize_aircraft(0, &status, &envelope).data_age_ms, Some(650));

        let (report, record): (LaneReport, FrameRecord) = postcard::from_bytes(&[0; 1024]).unwrap();
        let (summary, first_epoch) = (Some(record.create_summary(record.parent)), Some(record.epoch));
        for (lag_frames, safe_state, expected_ms) in [(10, false, 650), (30, false, 1050), (30, true, 650)] {
            let frame = record.frame + lag_frames;
            status.surfaces = Some(LaneReport { frame, summary, first_epoch, safe_state, ..report.clone() });
            assert_eq!(summarize_aircraft(0, &status, &envelope).data_age_ms, Some(expected_ms));
        }
    }
}
