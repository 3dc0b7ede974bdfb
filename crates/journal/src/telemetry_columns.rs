//! Which values a stored point of telemetry has, and its bytes.
//!
//! A point is little-endian: the milliseconds from the second's start, each column, and a checksum. An absent point is zeros.

use gerrow_api::{NamedValues, Position, TelemetryPoint};
use gerrow_law::driver::SignalType;
use gerrow_law::{Field, LawDescription, SignalRole, widen_decimal};
use serde::{Deserialize, Serialize};

const POSITION_STEPS_PER_DEGREE: f64 = 1e7;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Source {
    Samples,
    Setpoints,
    Telemetry,
}

/// An absent number is a NaN.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Column {
    F32(Source, String),
    F64(Source, String),
    /// Two `i32`, which are `i32::MIN` if it is absent.
    Position,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Columns(Vec<Column>);

impl Columns {
    /// Returns those of segment versions 1 and 2.
    pub fn from_version_2() -> Self {
        let create_columns =
            |source| ["altitude_m", "heading_deg", "airspeed_m_s"].map(|name| Column::F32(source, name.to_owned()));
        Self([Source::Samples, Source::Setpoints].into_iter().flat_map(create_columns).collect())
    }

    /// Returns the setpoints, the sensor fields that can follow one, the law's telemetry and the position.
    pub fn from_law(law: &LawDescription, setpoint_names: &[String]) -> Self {
        let create_column = |source, field: &Field| match field.signal_type {
            SignalType::F32 => Column::F32(source, field.name.clone()),
            _ => Column::F64(source, field.name.clone()),
        };
        let has_setpoint = |field: &&Field| {
            matches!(field.role, Some(SignalRole::Altitude | SignalRole::Heading | SignalRole::Airspeed))
                || setpoint_names.contains(&field.name)
        };
        let samples = law.sensor_fields.iter().filter(has_setpoint).map(|field| create_column(Source::Samples, field));
        let setpoints = setpoint_names.iter().map(|name| Column::F32(Source::Setpoints, name.clone()));
        let telemetry = law
            .telemetry_fields
            .iter()
            .chain(&law.retained_fields)
            .map(|field| create_column(Source::Telemetry, field));
        Self(samples.chain(setpoints).chain(telemetry).chain([Column::Position]).collect())
    }

    pub fn count_point_bytes(&self) -> usize {
        8 + self.0.iter().map(|column| if matches!(column, Column::F32(..)) { 4 } else { 8 }).sum::<usize>()
    }

    pub(crate) fn encode_point(&self, point: &TelemetryPoint, second: u64) -> Vec<u8> {
        let sources = [&point.samples, &point.setpoints, &point.telemetry];
        let get_number = |source: Source, name: &str| sources[source as usize].get(name).copied().unwrap_or(f64::NAN);
        let mut bytes = (point.time_unix_ms.wrapping_sub(second * 1000) as i32).to_le_bytes().to_vec();
        for column in &self.0 {
            match column {
                Column::F32(source, name) => bytes.extend((get_number(*source, name) as f32).to_le_bytes()),
                Column::F64(source, name) => bytes.extend(get_number(*source, name).to_le_bytes()),
                Column::Position => {
                    let steps = point.position.map_or([i32::MIN; 2], |Position { latitude_deg, longitude_deg }| {
                        [latitude_deg, longitude_deg]
                            .map(|degrees| (degrees * POSITION_STEPS_PER_DEGREE).round() as i32)
                    });
                    bytes.extend(steps.into_iter().flat_map(i32::to_le_bytes));
                }
            }
        }
        bytes.extend_from_slice(&blake3::hash(&bytes).as_bytes()[..4]);
        bytes
    }

    pub(crate) fn decode_point(&self, bytes: &[u8], second: u64) -> Option<TelemetryPoint> {
        let bytes = &mut verify_point(bytes)?;
        let offset_ms = i32::from_le_bytes(take_bytes(bytes)?);
        let (mut sources, mut position) = (<[NamedValues; 3]>::default(), None);
        for column in &self.0 {
            let (source, name, number) = match column {
                Column::F32(source, name) => (source, name, widen_decimal(f32::from_le_bytes(take_bytes(bytes)?))),
                Column::F64(source, name) => (source, name, f64::from_le_bytes(take_bytes(bytes)?)),
                Column::Position => {
                    let steps = [take_bytes(bytes)?, take_bytes(bytes)?].map(i32::from_le_bytes);
                    let [latitude_deg, longitude_deg] = steps.map(|steps| f64::from(steps) / POSITION_STEPS_PER_DEGREE);
                    position = (steps[0] != i32::MIN).then_some(Position { latitude_deg, longitude_deg });
                    continue;
                }
            };
            sources[*source as usize].extend(number.is_finite().then(|| (name.clone(), number)));
        }
        let (time_unix_ms, [samples, setpoints, telemetry]) =
            ((second * 1000).saturating_add_signed(offset_ms.into()), sources);
        Some(TelemetryPoint { time_unix_ms, samples, setpoints, telemetry, position })
    }
}

/// Returns the bytes before the checksum, if that is right.
pub(crate) fn verify_point(bytes: &[u8]) -> Option<&[u8]> {
    let (body, checksum) = bytes.split_last_chunk::<4>()?;
    blake3::hash(body).as_bytes().starts_with(checksum).then_some(body)
}

fn take_bytes<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}
