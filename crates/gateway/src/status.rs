//! What operators are shown of an aircraft.
//!
//! Alerts follow from the health of processes, never from single frames. A 30 ms pause delays one heartbeat by far
//! less than the timeout that makes a process silent, so it raises none.

use gerrow_law::{Field, LawDescription};
use gerrow_protocol::uplink::{AircraftMode, AircraftStatus, Health, ProcessStatus};
use gerrow_record::{Frame, Process};

use crate::api::{Aircraft, AircraftDetail, AlertLevel, FrameStrip, NamedValues, ProcessState, SensorState};

/// Returns whether the difference between two statuses is worth an event.
pub fn has_changed(previous: &AircraftStatus, current: &AircraftStatus) -> bool {
    let get_key = |status: &ProcessStatus| (status.health, status.pid, status.active, status.mismatch);
    (previous.mode, previous.accepts_commands) != (current.mode, current.accepts_commands)
        || previous.processes.iter().map(get_key).ne(current.processes.iter().map(get_key))
}

pub fn summarize_aircraft(number: u32, status: &AircraftStatus) -> Aircraft {
    let safe_state_cause = (status.mode == AircraftMode::SafeState).then(|| explain_safe_state(status).to_owned());
    let mut alerts = list_alerts(status);
    alerts.sort_by_key(|&(level, _)| std::cmp::Reverse(level));
    let describe_process = |process: &ProcessStatus| ProcessState {
        name: process.process,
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
        accepts_commands: status.accepts_commands,
        healthy_channel_count: count_healthy(status, &Process::CHANNELS),
        active_controller: (0..2).find(|&index| get_process(status, Process::CONTROLLERS[usize::from(index)]).active),
        safe_state_cause,
        missed_frame_count: status.surfaces.as_ref().map_or(0, |report| report.missed_count),
        data_age_ms: get_age_ms(get_process(status, Process::SURFACES)),
        processes: status.processes.iter().map(describe_process).collect(),
    }
}

pub fn describe_aircraft(number: u32, status: &AircraftStatus, law: &LawDescription) -> AircraftDetail {
    let create_strip = |process, mask: u64| FrameStrip {
        process,
        frames: format!("{mask:064b}"),
        age_ms: get_age_ms(get_process(status, process)),
    };
    let mut recent_frames =
        Process::CHANNELS.map(|channel| create_strip(channel, get_process(status, channel).recent_votes)).to_vec();
    let report = status.surfaces.as_ref();
    recent_frames.push(create_strip(Process::SURFACES, report.map_or(0, |report| report.recent_applied)));

    let record = report.and_then(|report| report.applied.as_ref());
    let flags = record.map(|record| record.sensor_flags).unwrap_or_default();
    let sensors: [_; 3] = std::array::from_fn(|index| SensorState {
        name: Process::SENSORS[index],
        used: flags.used >> index & 1 == 1,
        invalid: flags.invalid >> index & 1 == 1,
        frozen: flags.frozen >> index & 1 == 1,
        values: name_values(&law.sensor_fields, record.and_then(|record| record.inputs.samples[index].as_deref())),
    });
    let select_median = |field: &Field| {
        let used_sensors = sensors.iter().filter(|sensor| sensor.used);
        let mut values: Vec<f32> = used_sensors.filter_map(|sensor| sensor.values.get(&field.name).copied()).collect();
        values.sort_by(f32::total_cmp);
        Some((field.name.clone(), *values.get(values.len() / 2)?))
    };
    AircraftDetail {
        summary: summarize_aircraft(number, status),
        recent_frames,
        applied_frame: record.map(|record| record.frame.0),
        samples: law.sensor_fields.iter().filter_map(select_median).collect(),
        sensors: sensors.into(),
        setpoints: record.map(|record| record.setpoints),
        output: name_values(&law.output_fields, record.map(|record| &*record.output)),
    }
}

fn list_alerts(status: &AircraftStatus) -> Vec<(AlertLevel, String)> {
    let mut alerts = Vec::new();
    match status.mode {
        AircraftMode::Flying => {}
        AircraftMode::Starting => alerts.push((AlertLevel::Warning, "not yet flying".into())),
        AircraftMode::SafeState => {
            alerts.push((AlertLevel::Critical, format!("safe state: {}", explain_safe_state(status))));
        }
        AircraftMode::Unreachable => alerts.push((AlertLevel::Critical, "no report from the aircraft".into())),
    }
    let has_contact = status.processes.iter().any(|process| process.health != Health::Silent);
    for &ProcessStatus { process, health, mismatch, .. } in &status.processes {
        let problem = match (mismatch, health) {
            (Some(part), _) => format!("runs a different {part}"),
            (None, Health::Starting) => "is starting".into(),
            (None, Health::Faulty) => "is faulty".into(),
            (None, Health::Silent) if has_contact => "is silent".into(),
            (None, Health::Silent | Health::Healthy) => continue,
        };
        // An actuator has no spare.
        let is_critical = process.is_actuator() && status.mode != AircraftMode::Starting;
        let level = if is_critical { AlertLevel::Critical } else { AlertLevel::Warning };
        alerts.push((level, format!("{process} {problem}")));
    }
    alerts
}

fn explain_safe_state(status: &AircraftStatus) -> &'static str {
    // A law fails on every channel when no sensor is left, so the sensors come first.
    if count_healthy(status, &Process::SENSORS) == 0 {
        "no healthy sensor"
    } else if count_healthy(status, &Process::CHANNELS) < 2 {
        "fewer than two healthy channels"
    } else if count_healthy(status, &Process::CONTROLLERS) == 0 {
        "no healthy controller"
    } else if status.surfaces.as_ref().is_some_and(|report| !report.has_flown) {
        "actuator:surfaces has restarted"
    } else {
        "no voted output reaches actuator:surfaces"
    }
}

fn get_process(status: &AircraftStatus, process: Process) -> &ProcessStatus {
    &status.processes[process.get_index()]
}

fn get_age_ms(process: &ProcessStatus) -> Option<u64> {
    process.age_ns.map(|age_ns| age_ns.max(0) as u64 / 1_000_000)
}

fn count_healthy(status: &AircraftStatus, processes: &[Process]) -> u32 {
    processes.iter().filter(|&&process| get_process(status, process).health == Health::Healthy).count() as u32
}

fn name_values(fields: &[Field], values: Option<&[f32]>) -> NamedValues {
    fields.iter().map(|field| field.name.clone()).zip(values.unwrap_or_default().iter().copied()).collect()
}
