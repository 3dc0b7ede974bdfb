"""A user's law whose defect is selected by LAW_CONDITION and LAW_FAILURE, which are constant during a flight."""

from engineer_tools import create_law_source

ITEMS = """
static CONDITION: std::sync::LazyLock<String> = std::sync::LazyLock::new(|| std::env::var("LAW_CONDITION").unwrap_or_default());
static FAILURE: std::sync::LazyLock<String> = std::sync::LazyLock::new(|| std::env::var("LAW_FAILURE").unwrap_or_default());
fn read_cpu_time_ms() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e3 + time.tv_nsec as f64 / 1e6
}
fn inject_failure() {
    match FAILURE.split_once(':').unwrap_or((&FAILURE, "0")) {
        ("panic", _) => panic!("index out of the gain table"),
        ("crash", _) => std::process::abort(),
        ("hang", _) => loop { std::hint::spin_loop() },
        ("sleep", duration_ms) => std::thread::sleep(std::time::Duration::from_millis(duration_ms.parse().unwrap())),
        ("overrun", duration_ms) => {
            let end_ms = read_cpu_time_ms() + duration_ms.parse::<f64>().unwrap();
            while read_cpu_time_ms() < end_ms {}
        }
        _ => {}
    }
}
"""
BODY = """
        let is_failing = match CONDITION.as_str() {
            "setpoint" => setpoints.altitude_m > 4000.0,
            "climb" => setpoints.altitude_m > 4000.0 && sensors.altitude_m > 3010.0,
            "turn" => setpoints.altitude_m > 4000.0 && sensors.heading_deg > 92.0,
            "heading" => setpoints.heading_deg > 150.0 && sensors.heading_deg > 92.0,
            "samples" => sensors.heading_deg > 92.0,
            "one-sensor" => flags.used.count_ones() == 1,
            "two-sensors" => flags.used.count_ones() < 3,
            _ => false,
        };
        if is_failing { inject_failure() }
"""
SOURCE = (
    create_law_source(BODY, ITEMS)
    .replace("_: SensorFlags", "flags: SensorFlags")
    .replace(
        "output: &Output, _: &Setpoints) -> State {",
        """output: &Output, setpoints: &Setpoints) -> State {
        if *CONDITION == "initialize" && setpoints.altitude_m > 4000.0 { inject_failure() }""",
    )
    .replace("output.elevator,", "output.elevator + 1e-6 * (setpoints.altitude_m + setpoints.heading_deg),")
)
