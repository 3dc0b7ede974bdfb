//! What operators are shown of an aircraft.
//!
//! Alerts follow from the health of processes, never from single frames. A 30 ms pause delays one heartbeat by far
//! less than the timeout that makes a process silent, so it raises none.

use gerrow_law::{Envelope, Field, LawDescription, Samples, SensorFlags, Setpoints};
use gerrow_protocol::message::{FrameRecord, LaneReport};
use gerrow_protocol::uplink::{AircraftMode, AircraftStatus, Gap, GapCause, Health, ProcessStatus};
use gerrow_record::{CommandAction, Frame, Process, Role};

use crate::api::{Aircraft, AircraftDetail, AlertLevel, FrameStrip, GapState, NamedValues, ProcessState, SensorState};
use crate::setpoints::{compute_range, list_violations};

/// Returns whether the difference between two statuses is worth an event.
pub fn has_changed(previous: &AircraftStatus, current: &AircraftStatus) -> bool {
    let get_key = |status: &ProcessStatus| (status.health, status.pid, status.active, status.mismatch.clone());
    let get_gap_key = |gap: &Gap| (gap.actuator, gap.is_progressing, std::mem::discriminant(&gap.cause));
    (previous.mode, previous.accepts_commands) != (current.mode, current.accepts_commands)
        || (&previous.unrecorded, &previous.unresponsive) != (&current.unrecorded, &current.unresponsive)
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

pub fn get_setpoints(status: &AircraftStatus) -> Option<Setpoints> {
    Some(status.surfaces.as_ref()?.summary?.setpoints)
}

/// Returns whether only an operator can end `gap`.
pub fn is_waivable(gap: &Gap) -> bool {
    !gap.is_progressing && matches!(gap.cause, GapCause::RecordMissing { .. })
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
        missed_frame_count: status.missed_frame_count,
        record_failing: !status.unrecorded.is_empty(),
        setpoints: status.surfaces.as_ref().and_then(|report| Some(report.summary?.setpoints)),
        data_age_ms: get_report_age_ms(status),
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
    let (sample_frame, samples, flags) = match record.filter(|_| status.mode == AircraftMode::Flying) {
        Some(record) => (Some(record.frame), record.inputs.samples.clone(), record.sensor_flags),
        None => collect_reported_samples(status, law),
    };
    let sensors: [_; 3] = std::array::from_fn(|index| SensorState {
        name: Process::SENSORS[index],
        used: flags.used >> index & 1 == 1,
        invalid: flags.invalid >> index & 1 == 1,
        frozen: flags.frozen >> index & 1 == 1,
        disagreeing: flags.disagreeing >> index & 1 == 1,
        values: name_values(&law.sensor_fields, samples[index].as_deref()),
    });
    let select_median = |field: &Field| {
        let used_sensors = sensors.iter().filter(|sensor| sensor.used);
        let mut values: Vec<f32> = used_sensors.filter_map(|sensor| sensor.values.get(&field.name).copied()).collect();
        values.sort_by(f32::total_cmp);
        Some((field.name.clone(), *values.get(values.len() / 2)?))
    };
    let current = summary.setpoints.or(Some(law.initial_setpoints));
    let name_range = |action: CommandAction| Some((action.to_string(), compute_range(&law.envelope, action, current)?));
    let output = match status.mode {
        _ if is_surface_silent(status) => None,
        AircraftMode::SafeState => Some(&*law.safe_output),
        _ => record.map(|record| &*record.output),
    };
    let sample_age_ns = status.frame_time_ns.zip(sample_frame).map(|(now_ns, frame)| now_ns - frame.get_start_ns());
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
        sample_age_ms: sample_age_ns.map(convert_to_ms),
        samples: law.sensor_fields.iter().filter_map(select_median).collect(),
        sensors: sensors.into(),
        setpoint_ranges: CommandAction::SETPOINTS.into_iter().filter_map(name_range).collect(),
        output: name_values(&law.output_fields, output),
    }
}

/// Returns the samples in the sensors' own heartbeats, with the median of their frames. A sensor that the last record
/// flagged is used only if no other has a valid sample.
fn collect_reported_samples(status: &AircraftStatus, law: &LawDescription) -> (Option<Frame>, Samples, SensorFlags) {
    let reports = Process::SENSORS.map(|sensor| get_process(status, sensor).sample.clone());
    let mut flags = SensorFlags { used: 0, invalid: 0, ..get_sensor_flags(status) };
    for (index, report) in reports.iter().enumerate() {
        let Some((_, values)) = report else { continue };
        let is_valid = values.len() == law.sensor_fields.len()
            && law
                .sensor_fields
                .iter()
                .zip(values.iter())
                .all(|(field, value)| (field.min..=field.max).contains(value));
        *if is_valid { &mut flags.used } else { &mut flags.invalid } |= 1 << index;
    }
    if flags.used & !flags.get_faulty_mask() != 0 {
        flags.used &= !flags.get_faulty_mask();
    }
    let used_reports = reports.iter().enumerate().filter(|(index, _)| flags.used >> index & 1 == 1);
    let mut frames: Vec<Frame> = used_reports.filter_map(|(_, report)| Some(report.as_ref()?.0)).collect();
    frames.sort();
    (frames.get(frames.len() / 2).copied(), reports.map(|report| report.map(|(_, values)| values)), flags)
}

fn get_sensor_flags(status: &AircraftStatus) -> SensorFlags {
    let record = status.surfaces.as_ref().and_then(|report| report.applied.as_ref());
    record.map(|record| record.sensor_flags).unwrap_or_default()
}

fn describe_fault(status: &AircraftStatus, process: Process) -> &'static str {
    let flags = status.surfaces.as_ref().map(LaneReport::get_sensor_faults).unwrap_or_default();
    match process.get_role() {
        Role::Sensor(index) if flags.absent >> index & 1 == 1 => "is faulty: no output has its samples",
        Role::Sensor(index) if flags.invalid >> index & 1 == 1 => "is faulty: its samples are invalid",
        Role::Sensor(index) if flags.frozen >> index & 1 == 1 => "is faulty: its values are frozen",
        Role::Sensor(_) => "is faulty: it disagrees with the other sensors",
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
    if let Some(names) = format_processes(&status.unresponsive) {
        let level = if is_uplink_down(status) { AlertLevel::Critical } else { AlertLevel::Warning };
        alerts.push((level, format!("the gateway hears {names}, but its datagrams don't arrive there")));
    }
    alerts.sort_by_key(|&(level, _)| std::cmp::Reverse(level));
    alerts
}

fn format_processes(processes: &[Process]) -> Option<String> {
    let (first, others) = processes.split_first()?;
    Some(if others.is_empty() { first.to_string() } else { format!("{first} and {} more", others.len()) })
}

/// Returns whether the gateway hears the aircraft, and can send to none of its processes.
pub fn is_uplink_down(status: &AircraftStatus) -> bool {
    let heard_count = status.processes.iter().filter(|process| process.health != Health::Silent).count();
    heard_count > 0 && status.unresponsive.len() == heard_count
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

fn get_report_age_ms(status: &AircraftStatus) -> Option<u64> {
    iter_lanes(status).filter_map(get_age_ms).min()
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
    fields.iter().map(|field| field.name.clone()).zip(values.unwrap_or_default().iter().copied()).collect()
}
