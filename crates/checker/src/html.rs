//! `report.html`: one file with no script and no outside resource.

use std::collections::BTreeMap;

use crate::summary::list_figures;
use crate::{Histogram, Report};

const LEFT: f64 = 190.0;
const PLOT_WIDTH: f64 = 690.0;
const ROW_HEIGHT: f64 = 44.0;
const MAX_BIN_COUNT: u64 = 230;
const BINS_PER_DECADE: f64 = 20.0;
const MAX_ROW_COUNT: usize = 100;

pub fn format_html(report: &Report) -> String {
    let verdicts = report.verdicts.iter().map(|(promise, verdict)| {
        let result = match verdict.violation_count {
            0 => r#"<td class="held">held</td>"#.to_owned(),
            count => format!(r#"<td class="violated">violated ({count})</td>"#),
        };
        format!("<tr><td>{promise}</td>{result}<td>{}</td></tr>", promise.get_statement())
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
        [run.aircraft.to_string(), run.frame.to_string(), run.count.to_string(), run.cause.get_label().to_owned()]
    });
    let notes = report.notes.iter().map(|(note, count)| [format!("{note:?}"), count.to_string()]);
    let counts = notes.chain(report.counters.iter().map(|(name, count)| [name.clone(), count.to_string()]));
    let lost_ids = report.commands.lost_ids.iter().map(|id| [id.to_string()]);
    let sections = [
        ("Verdicts", format!("<table>{}</table>", verdicts.collect::<String>())),
        ("Violations", format_table(["promise", "aircraft", "frame", "detail"], violations)),
        ("Figures", format_table(["figure", "value"], figures)),
        ("Faults and missed frames", draw_timeline(report)),
        ("Frame latency, from the boundary to the applied output", draw_distribution(&report.frame_latency_us)),
        ("Uplink latency, from submission to acknowledgement", draw_distribution(&report.uplink_latency_us)),
        ("Fault entries", format_table(["entry", "injected", "skipped"], faults)),
        ("Lost commands", format_table(["ID"], lost_ids)),
        ("Missed frames", format_table(["aircraft", "first frame", "frames", "cause"], runs)),
        ("Rare paths and counters", format_table(["name", "count"], counts)),
    ];
    let sections = sections.iter().filter(|(_, body)| !body.is_empty());
    let body: String = sections.map(|(title, body)| format!("<h2>{title}</h2>\n{body}\n")).collect();
    let (class, result) =
        if report.has_violations() { ("violated", "a promise was violated") } else { ("held", "every promise held") };
    format!(
        "<!doctype html>\n<html lang=\"en\"><meta charset=\"utf-8\"><meta name=\"viewport\" content=\"width=device-width\">\n\
         <title>Gerrow flight report</title><style>{}</style>\n\
         <h1>Flight report: <span class=\"{class}\">{result}</span></h1>\n{body}</html>\n",
        include_str!("report.css")
    )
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

/// Draws one row of bars for each fault kind and each cause of missed frames, over one time axis.
fn draw_timeline(report: &Report) -> String {
    let Some((&last_second, _)) = report.timeline.last_key_value() else { return String::new() };
    let duration_s = (last_second + 1).max(report.frames.total / report.totals.aircraft.max(1) / 50);
    let bin_s = duration_s.div_ceil(MAX_BIN_COUNT);
    let mut rows: BTreeMap<(&str, String), BTreeMap<u64, u64>> = BTreeMap::new();
    for (index, second) in &report.timeline {
        let faults = second.faults.iter().map(|(kind, count)| (("fault", escape_html(kind)), count));
        let missed = second.missed.iter().map(|(cause, count)| (("missed", cause.get_label().to_owned()), count));
        faults
            .chain(missed)
            .for_each(|(key, count)| *rows.entry(key).or_default().entry(index / bin_s).or_default() += count);
    }
    let get_x = |time_s: u64| LEFT + PLOT_WIDTH * time_s as f64 / duration_s as f64;
    let height = ROW_HEIGHT * rows.len() as f64;
    let ticks = (0..=duration_s).step_by(find_tick_step(duration_s));
    let mut shapes: String = ticks.map(|time_s| draw_tick(get_x(time_s), height, &format!("{time_s} s"))).collect();
    for (row, ((class, label), bins)) in rows.iter().enumerate() {
        let (base, peak) = (ROW_HEIGHT * (row + 1) as f64, bins.values().copied().max().unwrap_or(1));
        shapes += &draw_level(base, &format!("{class}: {label}"));
        shapes += &format!(r#"<text x="{}" y="{base}">peak {peak}</text>"#, LEFT + PLOT_WIDTH + 8.0);
        for (bin, &count) in bins {
            let (start_s, bar_height) = (bin * bin_s, (ROW_HEIGHT - 8.0) * count as f64 / peak as f64);
            let edges = [get_x(start_s), get_x(start_s + bin_s)];
            shapes += &draw_bar(class, edges, base, bar_height, &format!("{count} from {start_s} s"));
        }
    }
    wrap_svg(height, &format!("Faults that began and frames missed in each {bin_s} s"), &shapes)
}

/// Returns the smallest of 1, 2, 5, 10, 20, ... that gives at most 10 ticks.
fn find_tick_step(length: u64) -> usize {
    let steps = (0..19).flat_map(|exponent| [1, 2, 5].map(|mantissa| mantissa * 10_u64.pow(exponent)));
    steps.into_iter().find(|step| length / step < 10).unwrap_or(length) as usize
}

/// Both axes are logarithmic, because the rare slow frames are the ones that matter.
fn draw_distribution(histogram_us: &Histogram) -> String {
    const HEIGHT: f64 = 150.0;
    let mut bins: BTreeMap<u64, u64> = BTreeMap::new();
    for (value_us, count) in histogram_us.iter_buckets() {
        *bins.entry(((value_us.max(1) as f64).log10() * BINS_PER_DECADE) as u64).or_default() += count;
    }
    let Some((&first, &last)) = bins.keys().next().zip(bins.keys().next_back()) else { return String::new() };
    let (low, high) = ((first as f64 / BINS_PER_DECADE).floor(), (last as f64 / BINS_PER_DECADE).floor() + 1.0);
    let get_x = |exponent: f64| LEFT + PLOT_WIDTH * (exponent - low) / (high - low);
    let top_exponent = bins.values().max().map_or(0, |peak| peak.ilog10()) + 1;
    let get_height = |count: u64| (HEIGHT - 8.0) * ((count as f64).log10() + 0.5) / (f64::from(top_exponent) + 0.5);
    let counts = (0..=top_exponent).map(|exponent| 10_u64.pow(exponent));
    let mut shapes: String = counts.map(|count| draw_level(HEIGHT - get_height(count), &count.to_string())).collect();
    let ticks_us = (low as i32..=high as i32)
        .flat_map(|exponent| [1.0, 2.0, 5.0].map(|mantissa| mantissa * 10_f64.powi(exponent)));
    for tick_us in ticks_us.step_by(if high - low > 4.0 { 3 } else { 1 }).filter(|tick_us| tick_us.log10() <= high) {
        let label = if tick_us < 1e6 { format!("{} ms", tick_us / 1e3) } else { format!("{} s", tick_us / 1e6) };
        shapes += &draw_tick(get_x(tick_us.log10()), HEIGHT, &label);
    }
    for (&bin, &count) in &bins {
        let exponents = [bin, bin + 1].map(|edge| edge as f64 / BINS_PER_DECADE);
        let title = format!("{count} from {:.3} ms", 10_f64.powf(exponents[0] - 3.0));
        shapes += &draw_bar("fault", exponents.map(get_x), HEIGHT, get_height(count), &title);
    }
    wrap_svg(HEIGHT, "Count by latency, on logarithmic axes", &shapes)
}

fn draw_tick(x: f64, height: f64, label: &str) -> String {
    let y = height + 18.0;
    format!(
        r#"<line x1="{x:.1}" x2="{x:.1}" y2="{height}"/><text x="{x:.1}" y="{y}" text-anchor="middle">{label}</text>"#
    )
}

fn draw_level(y: f64, label: &str) -> String {
    let (right, label_x) = (LEFT + PLOT_WIDTH, LEFT - 10.0);
    format!(
        r#"<line x1="{LEFT}" x2="{right}" y1="{y:.1}" y2="{y:.1}"/><text x="{label_x}" y="{y:.1}" text-anchor="end">{label}</text>"#
    )
}

fn draw_bar(class: &str, [left, right]: [f64; 2], base: f64, height: f64, title: &str) -> String {
    let (width, height) = (right - left - 0.7, height.max(2.0));
    let top = base - height;
    format!(
        r#"<rect class="{class}" x="{left:.1}" y="{top:.1}" width="{width:.1}" height="{height:.1}"><title>{title}</title></rect>"#
    )
}

fn wrap_svg(plot_height: f64, caption: &str, shapes: &str) -> String {
    let (height, caption_y) = (plot_height + 50.0, plot_height + 40.0);
    format!(
        r#"<svg role="img" aria-label="{caption}" viewBox="0 -4 960 {height}">{shapes}<text x="{LEFT}" y="{caption_y}">{caption}</text></svg>"#
    )
}
