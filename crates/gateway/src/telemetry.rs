//! One point a second of each aircraft's altitude, heading and airspeed, for the plots (journal/stored-events.md).
//!
//! Each replica writes its own files from the statuses that it shows, without an fsync, so the journal is not involved.
//! A segment is an array of fixed-size points by second and aircraft, and its name holds the version and the dimensions.
//! From version 2 on it is a sparse file of its full length, so any other length shows a truncation.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::fs::{self, File};
use std::io;
use std::ops::{Range, RangeInclusive};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use gerrow_runtime::print_warning;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::Gateway;
use crate::api::{AircraftDetail, ApiError, NamedValues, read_unix_time_ms};

pub const RETENTION_S: u64 = 24 * 3600;
const SEGMENT_S: u64 = 3600;
const SEGMENT_PREFIX: &str = "telemetry-v";
const VERSION: u32 = 2;
const MAX_DURATION_MS: u64 = 3_600_000;
/// The rest of the disk is left to the journal.
const MIN_FREE_BYTES: u64 = 256 << 20;
const FIELDS: [&str; 3] = ["altitude_m", "heading_deg", "airspeed_m_s"];
/// Little-endian words: the milliseconds from the second's start, the samples, the setpoints and a checksum.
/// An absent value is a NaN, and an absent point is zeros.
const POINT_BYTES: usize = 32;
const CHECKSUM_OFFSET: usize = POINT_BYTES - 4;

static DAMAGED_PATHS: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());

#[derive(Clone, Copy, Debug, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct TelemetryQuery {
    /// The latest Unix time, included; by default the present.
    until_ms: Option<u64>,
    /// How far back from `until_ms`: at most 3600000, by default 60000.
    #[param(maximum = 3600000)]
    duration_ms: Option<u64>,
}

impl TelemetryQuery {
    pub(crate) fn resolve_times_ms(self, now_ms: u64) -> Result<RangeInclusive<u64>, ApiError> {
        let (until_ms, duration_ms) = (self.until_ms.unwrap_or(now_ms), self.duration_ms.unwrap_or(60_000));
        if duration_ms > MAX_DURATION_MS {
            return Err(ApiError::Invalid(format!("duration_ms is {duration_ms}; expected at most {MAX_DURATION_MS}")));
        }
        Ok(until_ms.saturating_sub(duration_ms)..=until_ms)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Telemetry {
    /// Oldest first.
    pub points: Vec<TelemetryPoint>,
    /// How long the gateway keeps a point.
    pub retention_s: u64,
}

/// Both maps have `altitude_m`, `heading_deg` and `airspeed_m_s`, as far as they were known.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TelemetryPoint {
    pub time_unix_ms: u64,
    #[schema(value_type = BTreeMap<String, f32>)]
    pub samples: NamedValues,
    #[schema(value_type = BTreeMap<String, f32>)]
    pub setpoints: NamedValues,
}

impl TelemetryPoint {
    fn from_detail(detail: AircraftDetail, now_ms: u64) -> Option<Self> {
        let setpoints =
            detail.summary.setpoints.map(|values| [values.altitude_m, values.heading_deg, values.airspeed_m_s]);
        let setpoints = FIELDS.map(String::from).into_iter().zip(setpoints.into_iter().flatten()).collect();
        Some(Self { time_unix_ms: now_ms.saturating_sub(detail.sample_age_ms?), samples: detail.samples, setpoints })
    }

    fn encode_point(&self, second: u64) -> [u8; POINT_BYTES] {
        let offset_ms = self.time_unix_ms.wrapping_sub(second * 1000) as i32;
        let values =
            [&self.samples, &self.setpoints].into_iter().flat_map(|values| FIELDS.map(|name| values.get(name)));
        let words =
            [offset_ms.to_le_bytes()].into_iter().chain(values.map(|value| value.unwrap_or(&f32::NAN).to_le_bytes()));
        let mut bytes: Vec<u8> = words.flatten().collect();
        bytes.extend_from_slice(&blake3::hash(&bytes).as_bytes()[..4]);
        bytes.try_into().expect("a point has 8 words")
    }

    fn decode_point(bytes: &[u8; POINT_BYTES], second: u64) -> Option<Self> {
        let words = bytes.as_chunks().0;
        let decode_values = |words: &[[u8; 4]]| {
            let values = FIELDS.map(String::from).into_iter().zip(words.iter().copied().map(f32::from_le_bytes));
            values.filter(|(_, value)| value.is_finite()).collect()
        };
        blake3::hash(&bytes[..CHECKSUM_OFFSET]).as_bytes().starts_with(&bytes[CHECKSUM_OFFSET..]).then(|| Self {
            time_unix_ms: (second * 1000).saturating_add_signed(i32::from_le_bytes(words[0]).into()),
            samples: decode_values(&words[1..]),
            setpoints: decode_values(&words[1 + FIELDS.len()..]),
        })
    }
}

struct Segment {
    version: u32,
    first_second: u64,
    aircraft: Range<u32>,
}

impl Segment {
    fn get_path(&self, directory: &Path) -> PathBuf {
        let Self { version, first_second, aircraft: Range { start, end } } = self;
        directory.join(format!("{SEGMENT_PREFIX}{version}-{first_second}-{start}-{end}"))
    }

    fn parse_name(name: &str) -> Option<Self> {
        let [version, second, start, end] = name.strip_prefix(SEGMENT_PREFIX)?.split('-').collect::<Vec<_>>()[..]
        else {
            return None;
        };
        let version = version.parse().ok().filter(|version| (1..=VERSION).contains(version))?;
        Some(Self { version, first_second: second.parse().ok()?, aircraft: start.parse().ok()?..end.parse().ok()? })
    }

    fn get_seconds(&self) -> Range<u64> {
        self.first_second..self.first_second + SEGMENT_S
    }

    fn compute_offset(&self, second: u64, aircraft: u32) -> u64 {
        let index =
            (second - self.first_second) * self.aircraft.len() as u64 + u64::from(aircraft - self.aircraft.start);
        index * POINT_BYTES as u64
    }

    fn compute_size_bytes(&self) -> u64 {
        self.compute_offset(self.get_seconds().end, self.aircraft.start)
    }

    /// Reports a file that is unreadable or truncated.
    fn open_file(&self, directory: &Path) -> Option<File> {
        let path = self.get_path(directory);
        let open_checked = || {
            let file = File::open(&path)?;
            file.read_at(&mut [0], 0)?;
            let size_bytes = file.metadata()?.len();
            if self.version > 1 && size_bytes < self.compute_size_bytes() || size_bytes % POINT_BYTES as u64 != 0 {
                report_damage(&path, format!("truncated to {size_bytes} bytes"));
            }
            io::Result::Ok(file)
        };
        open_checked().inspect_err(|error| report_read_error(&path, error)).ok()
    }
}

fn report_damage(path: &Path, description: impl Display) {
    if DAMAGED_PATHS.lock().is_ok_and(|mut paths| paths.insert(path.to_owned())) {
        print_warning!("gateway: {} is {description}; the plots skip its lost points. Check the disk.", path.display());
    }
}

/// A segment that has just expired is absent.
fn report_read_error(path: &Path, error: &io::Error) {
    if error.kind() != io::ErrorKind::NotFound {
        report_damage(path, format!("unreadable ({error})"));
    }
}

fn list_segments(directory: &Path) -> Result<Vec<Segment>> {
    Ok(fs::read_dir(directory)?.filter_map(|file| Segment::parse_name(file.ok()?.file_name().to_str()?)).collect())
}

pub fn read_points(directory: &Path, aircraft: u32, times_ms: RangeInclusive<u64>) -> Result<Vec<TelemetryPoint>> {
    /// A sample is stored at most this many seconds after it was taken.
    const MAX_SAMPLE_AGE_S: u64 = 4;
    let mut points = BTreeMap::new();
    for segment in list_segments(directory)?.into_iter().filter(|segment| segment.aircraft.contains(&aircraft)) {
        let Range { start, end } = segment.get_seconds();
        let seconds = start.max(times_ms.start() / 1000)..end.min(times_ms.end() / 1000 + MAX_SAMPLE_AGE_S);
        if seconds.is_empty() {
            continue;
        }
        let path = segment.get_path(directory);
        let Some(file) = segment.open_file(directory) else { continue };
        for second in seconds {
            let mut bytes = [0; POINT_BYTES];
            let result = file.read_at(&mut bytes, segment.compute_offset(second, aircraft));
            if result.inspect_err(|error| report_read_error(&path, error)).unwrap_or(0) == 0 {
                break;
            }
            if let Some(point) = TelemetryPoint::decode_point(&bytes, second) {
                points.insert(point.time_unix_ms, point);
            } else if bytes != [0; POINT_BYTES] {
                report_damage(&path, "damaged");
            }
        }
    }
    Ok(points.into_values().filter(|point| times_ms.contains(&point.time_unix_ms)).collect())
}

struct Writer {
    directory: PathBuf,
    aircraft: Range<u32>,
    open: Option<(Segment, File)>,
}

impl Writer {
    /// `points` has one element for each aircraft.
    fn write_points(&mut self, second: u64, points: impl Iterator<Item = Option<TelemetryPoint>>) -> Result<()> {
        self.open.take_if(|(segment, _)| !segment.get_seconds().contains(&second));
        let (segment, file) = match &mut self.open {
            Some(open) => open,
            None => {
                let is_expired = |segment: &Segment| segment.get_seconds().end + RETENTION_S <= second;
                for segment in list_segments(&self.directory)?.into_iter().filter(is_expired) {
                    let path = segment.get_path(&self.directory);
                    fs::remove_file(&path).unwrap_or_else(|error| report_read_error(&path, &error));
                }
                let segment = Segment { version: VERSION, first_second: second, aircraft: self.aircraft.clone() };
                // A reader must not see the file before it has its length.
                let new_path = self.directory.join("telemetry.new");
                let path = segment.get_path(&self.directory);
                if !path.exists() {
                    File::create(&new_path)?.set_len(segment.compute_size_bytes())?;
                    fs::rename(&new_path, &path)?;
                }
                let file = File::options().write(true).open(&path).with_context(|| path.display().to_string())?;
                self.open.insert((segment, file))
            }
        };
        let disk = rustix::fs::fstatvfs(&file)?;
        ensure!(disk.f_bavail * disk.f_frsize >= MIN_FREE_BYTES, "less than {} MiB are free", MIN_FREE_BYTES >> 20);
        let bytes: Vec<_> =
            points.flat_map(|point| point.map(|point| point.encode_point(second)).unwrap_or_default()).collect();
        Ok(file.write_all_at(&bytes, segment.compute_offset(second, self.aircraft.start))?)
    }
}

pub async fn store_telemetry(gateway: Gateway, directory: PathBuf) {
    tokio::task::block_in_place(|| {
        list_segments(&directory).into_iter().flatten().for_each(|segment| drop(segment.open_file(&directory)))
    });
    let (mut writer, mut is_failing) =
        (Writer { directory, aircraft: gateway.get_aircraft_range(), open: None }, false);
    loop {
        tokio::time::sleep(Duration::from_millis(1000 - read_unix_time_ms() % 1000)).await;
        let now_ms = read_unix_time_ms();
        let read_point = |aircraft| TelemetryPoint::from_detail(gateway.get_aircraft_detail(aircraft).ok()?, now_ms);
        let points = gateway.get_aircraft_range().map(read_point);
        let result = tokio::task::block_in_place(|| writer.write_points(now_ms / 1000, points));
        if let (false, Err(error)) = (std::mem::replace(&mut is_failing, result.is_err()), result) {
            print_warning!(
                "gateway: cannot store telemetry in {}: {error:#}; free space or repair the disk",
                writer.directory.display()
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_point(second: u64) -> TelemetryPoint {
        let samples = FIELDS.map(String::from).into_iter().zip([second as f32, 90.0, 150.0]).collect();
        TelemetryPoint { time_unix_ms: second * 1000 - 300, samples, setpoints: [("heading_deg".into(), 91.0)].into() }
    }

    fn write_seconds(directory: &Path, seconds: impl Iterator<Item = u64>) {
        let mut writer = Writer { directory: directory.to_owned(), aircraft: 5..7, open: None };
        seconds.for_each(|second| writer.write_points(second, [None, Some(create_point(second))].into_iter()).unwrap());
    }

    #[test]
    fn points_survive_a_restart_and_a_damaged_one_is_skipped() {
        let directory = tempfile::tempdir().unwrap();
        write_seconds(directory.path(), 100..103);
        write_seconds(directory.path(), 105..108);
        let path = Segment { version: VERSION, first_second: 100, aircraft: 5..7 }.get_path(directory.path());
        let mut bytes = fs::read(&path).unwrap();
        bytes[3 * POINT_BYTES + 6] ^= 1;
        fs::write(path, bytes).unwrap();
        assert_eq!(read_points(directory.path(), 6, 99_700..=105_700).unwrap(), [100, 102, 105, 106].map(create_point));
        assert_eq!(read_points(directory.path(), 5, 0..=200_000).unwrap(), []);
    }

    #[test]
    fn truncated_and_unreadable_segments_are_reported_and_a_short_one_of_version_1_is_not() {
        let directory = tempfile::tempdir().unwrap();
        let get_path =
            |version, first_second| Segment { version, first_second, aircraft: 5..7 }.get_path(directory.path());
        let paths = [get_path(1, 100), get_path(2, 200), get_path(2, 300)];
        let bytes = [[0; POINT_BYTES], create_point(100).encode_point(100)].concat();
        fs::write(&paths[0], bytes).unwrap();
        write_seconds(directory.path(), 200..203);
        File::options().write(true).open(&paths[1]).unwrap().set_len(2 * POINT_BYTES as u64).unwrap();
        fs::create_dir(&paths[2]).unwrap();
        assert_eq!(read_points(directory.path(), 6, 0..=400_000).unwrap(), [100, 200].map(create_point));
        assert_eq!(paths.map(|path| DAMAGED_PATHS.lock().unwrap().contains(&path)), [false, true, true]);
    }

    #[test]
    fn retention_keeps_a_day_and_at_most_one_further_segment() {
        let directory = tempfile::tempdir().unwrap();
        write_seconds(directory.path(), (1..=3 * RETENTION_S).step_by(600));
        let points = read_points(directory.path(), 6, 0..=u64::MAX).unwrap();
        let kept_s = (points.last().unwrap().time_unix_ms - points[0].time_unix_ms) / 1000;
        assert!((RETENTION_S..=RETENTION_S + SEGMENT_S).contains(&kept_s), "{kept_s}");
    }
}
