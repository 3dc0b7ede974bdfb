//! The short text that `run`, `sim` and `check` print.

use gerrow_record::Note;

use crate::{Histogram, Report};

const MAX_PRINTED_VIOLATIONS: usize = 10;

/// Returns the verdict on each promise, the key figures and the first violations, with a final newline.
pub fn format_summary(report: &Report) -> String {
    let mut lines = Vec::new();
    for (promise, verdict) in &report.verdicts {
        lines.push(format!("{promise:<7}{verdict:<14} {}", promise.get_statement()));
    }
    lines.push(String::new());
    lines.extend(list_figures(report).into_iter().map(|(label, text)| format!("{label:<12}{text}")));
    lines.extend(report.coverage.format_lines().iter().map(|line| escape_controls(line)));
    lines.extend(report.has_violations().then(String::new));
    for violation in report.violations.iter().take(MAX_PRINTED_VIOLATIONS) {
        let seed = violation.seed.map(|seed| format!("seed {seed}, ")).unwrap_or_default();
        let detail = escape_controls(&violation.detail);
        lines.push(format!(
            "{}: {seed}aircraft {}, frame {}: {detail}",
            violation.promise, violation.aircraft, violation.frame
        ));
    }
    if report.violations.len() > MAX_PRINTED_VIOLATIONS {
        lines.push("report.json lists more violations.".to_owned());
    }
    lines.join("\n") + "\n"
}

/// Returns `text` with its control characters escaped, so that a command ID can't drive a terminal.
pub(crate) fn escape_controls(text: &str) -> String {
    let escape = |character: char| match character.is_control() {
        true => character.escape_default().to_string(),
        false => character.to_string(),
    };
    text.chars().map(escape).collect()
}

/// Returns the key figures as labeled lines, without the lines that would be all zeros.
pub(crate) fn list_figures(report: &Report) -> Vec<(&'static str, String)> {
    let Report { frames, totals, failures, overruns, cpu_us_per_aircraft_frame: cpu, .. } = report;
    let commands = &report.commands.counts;
    let stages = report.missed_by.stage.iter().map(|(stage, count)| format!("{} in {count}", stage.get_label()));
    let stalls = report.missed_by.stalled_host_count.range(1..);
    let stalls = stalls.map(|(host_count, count)| format!("{count} missed with {host_count} of their hosts stalled"));
    let figures = [
        (
            "frames",
            format!(
                "{} on {} aircraft, {} missed ({:.1} per million)",
                frames.total,
                totals.aircraft,
                frames.missed,
                report.get_missed_per_million()
            ),
        ),
        (
            "missed",
            join_counts(&[
                (frames.missed_unavoidable, "unavoidable"),
                (frames.missed_host_stall, "in a host stall"),
                (frames.missed_during_fault, "during a fault"),
                (frames.missed_other, "other"),
                (frames.longest_missed_run, "in the longest run"),
                (frames.safe_state, "in the safe state"),
                (if frames.lane_missed == frames.missed { 0 } else { frames.lane_missed }, "summed over the lanes"),
            ]),
        ),
        ("stages", join_items(stages)),
        ("stalls", join_items(stalls)),
        (
            "unverified",
            join_counts(&[
                (frames.unchecked, "frames unrecorded"),
                (frames.not_recomputed, "outputs not recomputed"),
                (commands.acknowledged.saturating_sub(commands.executed), "acknowledged without a recorded effect"),
            ]),
        ),
        ("latency", format_latency(&report.frame_latency_us)),
        (
            "commands",
            join_counts(&[
                (commands.submitted, "submitted"),
                (commands.executed, "executed"),
                (commands.refused, "refused"),
                (commands.lost, "lost"),
                (commands.failed, "failed"),
                (commands.unknown, "unknown"),
                (commands.executed_twice, "executed twice"),
            ]),
        ),
        ("uplink", format_latency(&report.uplink_latency_us)),
        (
            "faults",
            join_counts(&[
                (totals.faults_injected, "injected"),
                (totals.faults_skipped, "skipped"),
                (failures.f1, "F1 (frame skew)"),
                (failures.f2, "F2 (switchover on a command)"),
                (failures.f3, "F3 (input relayed)"),
            ]),
        ),
        (
            "recovery",
            join_counts(&[
                (totals.switchovers, "switchovers"),
                (totals.exclusions, "exclusions"),
                (totals.healthy_channels_excluded, "of a healthy channel"),
                (totals.readmissions, "readmissions"),
                (report.notes.get(&Note::LogEntryUndecodable).copied().unwrap_or(0), "undecodable log entries"),
                (report.rejoin_frames.get_max(), "frames for the slowest rejoin"),
            ]),
        ),
        (
            "overruns",
            join_counts(&[
                (overruns.lost_or_refused, "lost or refused"),
                (overruns.first_binding, "from the first binding"),
                (overruns.rejoin, "rejoin"),
                (overruns.safe_state, "safe state"),
            ]),
        ),
        (
            "cpu",
            match cpu.total > 0.0 {
                true => format!(
                    "{:.0} us per aircraft-frame in {} processes, {:.0} us in the computers",
                    cpu.total, report.process_count, cpu.computers
                ),
                false => String::new(),
            },
        ),
    ];
    figures.into_iter().filter(|(_, text)| !text.is_empty()).collect()
}

pub(crate) fn join_items(items: impl IntoIterator<Item = impl ToString>) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(", ")
}

fn join_counts(counts: &[(u64, &str)]) -> String {
    let counts = counts.iter().filter(|(count, _)| *count > 0);
    join_items(counts.map(|(count, label)| format!("{count} {label}")))
}

fn format_latency(histogram_us: &Histogram) -> String {
    let quantiles = [("p50", 0.5), ("p99", 0.99), ("p99.9", 0.999), ("max", 1.0)];
    let parts =
        quantiles.map(|(name, quantile)| format!("{name} {:.2} ms", histogram_us.get_quantile(quantile) as f64 / 1e3));
    if histogram_us.get_count() == 0 { String::new() } else { parts.join(", ") }
}
