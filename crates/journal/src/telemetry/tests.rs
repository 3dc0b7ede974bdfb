use super::*;

const POINT_BYTES: usize = 32;

fn get_path(directory: &Path, second: u64) -> PathBuf {
    Segment::from_row(directory, &Row::new(second, 5..7, Columns::from_version_2(), [].into_iter())).path
}

fn create_point(second: u64) -> TelemetryPoint {
    let samples = ["altitude_m", "heading_deg", "airspeed_m_s"]
        .map(String::from)
        .into_iter()
        .zip([second as f64, 90.0, 150.0])
        .collect();
    TelemetryPoint {
        time_unix_ms: second * 1000 - 300,
        samples,
        setpoints: [("heading_deg".into(), 91.0)].into(),
        ..<_>::default()
    }
}

fn write_seconds(directory: &Path, seconds: impl Iterator<Item = u64>) {
    let mut writer = Writer::new(directory.to_owned(), ReadErrorPolicy::Warn);
    for second in seconds {
        let points = [None, Some(create_point(second))].into_iter();
        writer.write_row(&Row::new(second, 5..7, Columns::from_version_2(), points)).unwrap();
    }
}

fn read_points(directory: &Path, aircraft: u32, times_ms: RangeInclusive<u64>) -> Result<Vec<TelemetryPoint>> {
    Ok(merge_points(read_aircraft_rows(directory, aircraft, &times_ms)?, &times_ms))
}

#[test]
fn points_survive_a_restart_and_a_damaged_one_is_skipped() {
    let directory = tempfile::tempdir().unwrap();
    write_seconds(directory.path(), 100..103);
    write_seconds(directory.path(), 105..108);
    let path = get_path(directory.path(), 100);
    let mut bytes = fs::read(&path).unwrap();
    bytes[HEADER_BYTES + 3 * POINT_BYTES + 6] ^= 1;
    fs::write(path, bytes).unwrap();
    assert_eq!(read_points(directory.path(), 6, 99_700..=105_700).unwrap(), [100, 102, 105, 106].map(create_point));
    assert_eq!(read_points(directory.path(), 5, 0..=200_000).unwrap(), []);
}

#[test]
fn truncated_and_unreadable_segments_are_reported_and_a_short_one_of_version_1_is_not() {
    let directory = tempfile::tempdir().unwrap();
    let paths = [
        directory.path().join("telemetry-v1-100-5-7"),
        get_path(directory.path(), 200),
        get_path(directory.path(), 300),
    ];
    let words = [100.0, 90.0, 150.0, f32::NAN, 91.0, f32::NAN].map(f32::to_le_bytes);
    let point = [&(-300_i32).to_le_bytes(), words.as_flattened()].concat();
    let bytes = [&[0; POINT_BYTES], &point[..], &blake3::hash(&point).as_bytes()[..4]].concat();
    fs::write(&paths[0], bytes).unwrap();
    write_seconds(directory.path(), 200..203);
    File::options().write(true).open(&paths[1]).unwrap().set_len((HEADER_BYTES + 2 * POINT_BYTES) as u64).unwrap();
    fs::create_dir(&paths[2]).unwrap();
    assert_eq!(read_points(directory.path(), 6, 0..=400_000).unwrap(), [100, 200].map(create_point));
    assert_eq!(paths.map(|path| DAMAGED_PATHS.lock().unwrap().contains(&path)), [false, true, true]);
    let error = visit_rows(directory.path(), |_| Ok(())).unwrap_err();
    assert_eq!(error.to_string(), format!("cannot read {}", get_path(directory.path(), 300).display()));
}

#[test]
fn next_second_skips_the_time_between_segments_and_no_row() {
    let directory = tempfile::tempdir().unwrap();
    let seconds = [10_000, 10_001, 12_000, 50_000];
    write_seconds(directory.path(), seconds.into_iter());
    let find = |start_second| find_next_second(directory.path(), start_second).unwrap();
    assert_eq!([0, 13_600, 53_600].map(find), [10_000, 50_000, u64::MAX]);
    assert_eq!(seconds.map(find), seconds);
    assert!((10_002..=12_000).contains(&find(10_002)));
}

#[test]
fn points_keep_their_own_columns_after_a_change_of_the_law() {
    let directory = tempfile::tempdir().unwrap();
    write_seconds(directory.path(), 100..101);
    let count =
        gerrow_law::Field { signal_type: gerrow_law::driver::SignalType::U32, ..gerrow_law::Field::new("count") };
    let mut law = gerrow_law::create_reference_law().get_description().clone();
    law.telemetry_fields.push(count);
    let position = Some(gerrow_api::Position { latitude_deg: -61.123_456_7, longitude_deg: 179.999_999_9 });
    let point = TelemetryPoint { telemetry: [("count".into(), 4e9 + 1.0)].into(), position, ..create_point(101) };
    let row =
        Row::new(101, 5..7, Columns::from_law(&law, &["heading_deg".into()]), [None, Some(point.clone())].into_iter());
    Writer::new(directory.path().to_owned(), ReadErrorPolicy::Warn).write_row(&row).unwrap();
    assert_eq!(read_points(directory.path(), 6, 0..=200_000).unwrap(), [create_point(100), point]);
}

#[test]
fn retention_keeps_a_day_and_at_most_one_further_segment() {
    let directory = tempfile::tempdir().unwrap();
    write_seconds(directory.path(), (1..=3 * RETENTION_S).step_by(600));
    let points = read_points(directory.path(), 6, 0..=u64::MAX).unwrap();
    let kept_s = (points.last().unwrap().time_unix_ms - points[0].time_unix_ms) / 1000;
    assert!((RETENTION_S..=RETENTION_S + SEGMENT_S).contains(&kept_s), "{kept_s}");
}

/// Bug 1017.
#[test]
fn clock_step_deletes_no_point_of_the_last_day() {
    let (directory, end_second) = (tempfile::tempdir().unwrap(), 2 * RETENTION_S + 1200);
    write_seconds(directory.path(), (600..end_second).step_by(600));
    let read_last_day = || read_points(directory.path(), 6, (end_second - RETENTION_S) * 1000..=end_second * 1000);
    let expected = read_last_day().unwrap();
    for step_s in [2 * RETENTION_S, 400 * RETENTION_S] {
        write_seconds(directory.path(), (0..3).map(|offset_s| end_second + step_s + offset_s));
        write_seconds(directory.path(), [end_second + 3].into_iter());
        assert_eq!(read_last_day().unwrap(), expected, "after a step of {step_s} s");
    }
}

#[test]
fn short_daily_flights_leave_a_bounded_number_of_segments() {
    let directory = tempfile::tempdir().unwrap();
    write_seconds(directory.path(), (1..200).map(|day| day * RETENTION_S));
    assert_eq!(fs::read_dir(directory.path()).unwrap().count() as u64, RETENTION_S / MIN_COUNTED_S + 1);
}
