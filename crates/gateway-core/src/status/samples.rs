//! The samples that operators are shown, and the law's selection from them.

use gerrow_law::{FieldList, LawDescription, Numbers, Samples, SensorFlags, select_without_history};
use gerrow_record::{Frame, Process};
use gerrow_uplink::{AircraftMode, AircraftStatus};

use super::get_process;

pub(crate) struct SampleSet {
    pub frame: Option<Frame>,
    pub samples: Samples,
    pub flags: SensorFlags,
    /// One value for each sensor field, unless no sample is usable.
    pub selection: Option<Numbers>,
}

impl SampleSet {
    /// Returns the sensors' own reports, with the last record's selection while the law runs.
    pub fn from_status(status: &AircraftStatus, law: &LawDescription) -> Self {
        match status.surfaces.as_ref().and_then(|report| report.applied.as_ref()) {
            Some(record) if status.mode == AircraftMode::Flying => {
                let samples = std::array::from_fn(|index| {
                    let (_, values) = get_process(status, Process::SENSORS[index]).sample.as_ref()?;
                    record.inputs.samples.has_sensor(index).then(|| values.clone())
                });
                let selection = Some(law.sensor_fields.decode_words(&record.selected_sample));
                Self { frame: Some(record.frame), samples, flags: record.sensor_flags, selection }
            }
            record => Self::from_heartbeats(status, law, record.map(|record| record.sensor_flags).unwrap_or_default()),
        }
    }

    /// A sensor that is faulty in `last_flags` is used only if no other has a valid sample.
    fn from_heartbeats(status: &AircraftStatus, law: &LawDescription, last_flags: SensorFlags) -> Self {
        let reports = Process::SENSORS.map(|sensor| get_process(status, sensor).sample.clone());
        let mut flags = SensorFlags { used: 0, invalid: 0, ..last_flags };
        for (index, report) in reports.iter().enumerate() {
            let Some((_, values)) = report else { continue };
            *if law.validate_sample(values).is_ok() { &mut flags.used } else { &mut flags.invalid } |= 1 << index;
        }
        if flags.used & !flags.get_faulty_mask() != 0 {
            flags.used &= !flags.get_faulty_mask();
        }
        let used_reports = [0, 1, 2].map(|index| reports[index].as_ref().filter(|_| flags.used >> index & 1 == 1));
        let candidates = used_reports.map(|report| report.map(|(_, values)| values.clone()));
        let mut frames: Vec<_> = used_reports.into_iter().flatten().map(|&(frame, _)| frame).collect();
        frames.sort();
        Self {
            frame: frames.get(frames.len() / 2).copied(),
            selection: select_without_history(&law.sensor_fields, &candidates),
            samples: reports.map(|report| report.map(|(_, values)| values)),
            flags,
        }
    }
}

#[cfg(test)]
mod tests {
    use gerrow_law::{Values, create_reference_law};
    use gerrow_protocol::message::{FrameRecord, LaneReport};

    use super::*;
    use crate::test_support::create_healthy_status;

    fn create_sample(law: &LawDescription, field_index: usize, value: f32) -> Values {
        let fields = law.sensor_fields.iter().enumerate();
        fields
            .map(|(index, field)| if index == field_index { value } else { (field.min + field.max) as f32 / 2.0 })
            .collect()
    }

    /// Bug 608.
    #[test]
    fn flying_aircraft_shows_the_value_that_the_law_got() {
        let law = create_reference_law();
        let description = law.get_description();
        let cases = [
            ("heading_deg", 0.0, [Some(359.9), Some(0.1), Some(179.0)], 0.1),
            ("altitude_m", 100.0, [Some(101.0), None, Some(100.0)], 100.0),
            ("altitude_m", 101.0, [None, Some(100.0), Some(101.0)], 101.0),
        ];
        for (name, earlier_value, values, expected) in cases {
            let index = description.sensor_fields.iter().position(|field| field.name == name).unwrap();
            let (report, mut record): (LaneReport, FrameRecord) = postcard::from_bytes(&[0; 1024]).unwrap();
            let setpoints = &description.initial_settings.into();
            let mut state = law.initialize_state(&description.safe_output, setpoints).unwrap();
            for values in [[Some(earlier_value); 3], values] {
                let samples = values.map(|value| Some(create_sample(description, index, value?)));
                let step = law.compute_step(&state.clone(), &samples, setpoints, &mut state).unwrap();
                (record.sensor_flags, record.selected_sample) = (step.sensor_flags, step.selected_sample);
            }
            let surfaces = Some(LaneReport { applied: Some(record), ..report });
            let status = AircraftStatus { surfaces, ..create_healthy_status() };
            assert_eq!(
                SampleSet::from_status(&status, description).selection.unwrap()[index] as f32,
                expected,
                "{values:?}"
            );
        }
    }

    #[test]
    fn safe_state_shows_the_median_of_a_wrapping_field_on_its_circle() {
        let law = create_reference_law().get_description().clone();
        let index = law.sensor_fields.iter().position(|field| field.name == "heading_deg").unwrap();
        let mut status = AircraftStatus { mode: AircraftMode::SafeState, ..create_healthy_status() };
        for (sensor, value) in Process::SENSORS.into_iter().zip([359.9, 0.1, 179.0]) {
            status.processes[sensor.get_index()].sample = Some((Frame(1), create_sample(&law, index, value)));
        }
        assert_eq!(SampleSet::from_status(&status, &law).selection.unwrap()[index] as f32, 0.1);
    }
}
