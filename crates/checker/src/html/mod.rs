//! `report.html`: one file with no script and no outside resource.

mod charts;

use self::charts::{draw_aircraft, draw_distribution, draw_timeline};
use crate::frames::FRAMES_PER_SECOND;
use crate::report::FaultOccurrence;
use crate::summary::{join_items, list_figures};
use crate::{Extent, Report};

const MAX_ROW_COUNT: usize = 100;

pub fn format_html(report: &Report) -> String {
    let verdicts = report.verdicts.iter().map(|(promise, verdict)| {
        let class = get_class(verdict.violation_count > 0, verdict.checked == Extent::All);
        format!(r#"<tr><td>{promise}</td><td class="{class}">{verdict}</td><td>{}</td></tr>"#, promise.get_statement())
    });
    let violations = report.violations.iter().map(|violation| {
        let seed = violation.seed.map(|seed| format!("seed {seed}: ")).unwrap_or_default();
        let (promise, aircraft, frame) = (violation.promise, violation.aircraft, violation.frame);
        [promise.to_string(), aircraft.to_string(), frame.to_string(), seed + &violation.detail]
    });
    let figures = list_figures(report).into_iter().map(|(label, text)| [label.to_owned(), text]);
    let faults = report
        .faults
        .iter()
        .map(|entry| [entry.description.clone(), entry.injected.to_string(), entry.skipped.to_string()]);
    let runs = report.missed_runs.iter().map(|run| {
        [
            format_time(run.frame_index),
            run.aircraft.to_string(),
            run.frame.to_string(),
            run.count.to_string(),
            run.cause.get_label().to_owned(),
            run.stage.get_label().to_owned(),
            join_items(&run.silent),
            join_items(&run.stalled_hosts),
        ]
    });
    let notes = report.notes.iter().map(|(note, count)| [format!("{note:?}"), count.to_string()]);
    let counts = notes.chain(report.counters.iter().map(|(name, count)| [name.clone(), count.to_string()]));
    let lost_ids = report.commands.lost_ids.iter().map(|id| [id.to_string()]);
    let failures = [
        ("F1", "A pause left a channel a frame behind its peers", report.failures.f1),
        ("F2", "A command went out across a switchover, or from the standby", report.failures.f2),
        ("F3", "A sample or an uplink reached a channel only through a peer", report.failures.f3),
    ];
    let failures =
        failures.into_iter().map(|(label, meaning, count)| [label.to_owned(), meaning.to_owned(), count.to_string()]);
    let gaps = report.coverage.format_lines().into_iter().map(|line| format!("<p>{}</p>", escape_html(&line)));
    let occurrences = report.fault_occurrences.iter().map(describe_fault);
    let sections = [
        ("Flight", format_flight(report)),
        ("Verdicts", format!("<table>{}</table>", verdicts.collect::<String>())),
        ("Not checked", gaps.collect()),
        ("Violations", format_table(["promise", "aircraft", "frame", "detail"], violations)),
        ("Figures", format_table(["figure", "value"], figures)),
        ("Faults and missed frames", draw_timeline(report)),
        ("By aircraft", draw_aircraft(report)),
        ("Frame latency, from the boundary to the applied output", draw_distribution(&report.frame_latency_us)),
        ("Uplink latency, from submission to acknowledgement", draw_distribution(&report.uplink_latency_us)),
        ("Fault entries", format_table(["entry", "injected", "skipped"], faults)),
        ("Routine failures", format_table(["label", "meaning", "count"], failures)),
        ("Faults", format_table(["time", "aircraft", "process", "kind", "duration"], occurrences)),
        ("Lost commands", format_table(["ID"], lost_ids)),
        (
            "Missed frames",
            format_table(
                ["time", "aircraft", "first frame", "frames", "cause", "stage", "silent", "stalled hosts"],
                runs,
            ),
        ),
        ("Rare paths and counters", format_table(["name", "count"], counts)),
    ];
    let sections = sections.iter().filter(|(_, body)| !body.is_empty());
    let body: String = sections.map(|(title, body)| format!("<h2>{title}</h2>\n{body}\n")).collect();
    let class =
        get_class(report.has_violations(), report.verdicts.values().all(|verdict| verdict.checked == Extent::All));
    let result = match class {
        "violated" => "a promise was violated",
        "held" => "every promise held",
        _ => "no violation in the part that was checked",
    };
    format!(
        "<!doctype html>\n<html lang=\"en\"><meta charset=\"utf-8\"><meta name=\"viewport\" content=\"width=device-width\">\n\
         <title>Gerrow flight report</title><style>{}</style>\n\
         <h1>Flight report: <span class=\"{class}\">{result}</span></h1>\n{body}</html>\n",
        include_str!("report.css")
    )
}

fn get_class(is_violated: bool, is_complete: bool) -> &'static str {
    match (is_violated, is_complete) {
        (true, _) => "violated",
        (false, true) => "held",
        (false, false) => "partial",
    }
}

fn escape_html(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;").replace('"', "&quot;")
}

/// Returns an empty string if there are no rows.
fn format_table<const N: usize>(headings: [&str; N], rows: impl Iterator<Item = [String; N]>) -> String {
    let format_row = |row: [String; N]| row.map(|cell| format!("<td>{}</td>", escape_html(&cell))).concat();
    let rows: Vec<_> = rows.map(|row| format!("<tr>{}</tr>", format_row(row))).collect();
    if rows.is_empty() {
        return String::new();
    }
    let headings = headings.map(|heading| format!("<th>{heading}</th>")).concat();
    let remainder = if rows.len() > MAX_ROW_COUNT { "<p>report.json lists more.</p>" } else { "" };
    format!("<table><tr>{headings}</tr>{}</table>{remainder}", rows[..rows.len().min(MAX_ROW_COUNT)].concat())
}

fn format_time(frame_index: u64) -> String {
    format!("{:.2} s", frame_index as f64 / FRAMES_PER_SECOND as f64)
}

/// Returns the fault's time, aircraft, process, kind and duration.
fn describe_fault(fault: &FaultOccurrence) -> [String; 5] {
    let mode = fault.mode.as_ref().map(|mode| format!(" ({mode})")).unwrap_or_default();
    let duration = fault.duration_ms.map_or("to the end".to_owned(), |duration_ms| format!("{duration_ms} ms"));
    [
        format_time(fault.frame_index),
        fault.aircraft.to_string(),
        fault.target.to_string(),
        format!("{}{mode}", fault.kind),
        duration,
    ]
}

fn format_flight(report: &Report) -> String {
    let Some(flight) = &report.flight else { return String::new() };
    let start = report.start_time_unix_s.and_then(|time_s| jiff::Timestamp::from_second(time_s).ok());
    let facts = [
        Some(format!("gerrow {:?}", flight.kind).to_lowercase()),
        start.map(|start| format!("recorded from {start}")),
        flight.seed.map(|seed| format!("seed {seed}")),
        Some(format!("law {} version {}", flight.law_name, flight.law_version)),
        Some(format!("hosts: {}, lanes: {}", flight.host_count, flight.surface_lanes.get_lanes().len())),
    ];
    let scenario = flight.scenario.as_deref().map(escape_html);
    let scenario = scenario.map(|text| format!("<details><summary>Scenario file</summary><pre>{text}</pre></details>"));
    format!("<p>{}</p>{}", escape_html(&join_items(facts.into_iter().flatten())), scenario.unwrap_or_default())
}
