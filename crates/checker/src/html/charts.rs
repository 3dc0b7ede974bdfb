//! The report's charts, as inline SVG.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::{describe_fault, escape_html, format_time};
use crate::frames::FRAMES_PER_SECOND;
use crate::{Histogram, Report};

const LEFT: f64 = 190.0;
const PLOT_WIDTH: f64 = 690.0;
const ROW_HEIGHT: f64 = 44.0;
const MAX_BIN_COUNT: u64 = 230;
const BINS_PER_DECADE: f64 = 20.0;
const MAX_AIRCRAFT_ROWS: usize = 40;

/// Draws the listed faults above the missed frames, for each of the aircraft that missed the most.
pub fn draw_aircraft(report: &Report) -> String {
    const BAR_HEIGHT: f64 = 10.0;
    let mut missed_counts: BTreeMap<u32, u64> =
        report.fault_occurrences.iter().map(|fault| (fault.aircraft, 0)).collect();
    report.missed_runs.iter().for_each(|run| *missed_counts.entry(run.aircraft).or_default() += run.count);
    let mut rows: Vec<_> = missed_counts.keys().copied().collect();
    rows.sort_by_key(|aircraft| Reverse(missed_counts[aircraft]));
    rows.truncate(MAX_AIRCRAFT_ROWS);
    // The aircraft of different seeds share their numbers.
    if rows.is_empty() || report.flight.is_none() {
        return String::new();
    }
    let (duration_s, height) = (get_duration_s(report), 3.0 * BAR_HEIGHT * rows.len() as f64);
    let get_edges = |first: u64, count: u64| {
        [first, first.saturating_add(count)]
            .map(|index| get_time_x(index as f64 / FRAMES_PER_SECOND as f64, duration_s))
    };
    let mut shapes = draw_time_ticks(duration_s, height);
    for (row, &aircraft) in rows.iter().enumerate() {
        let base = 3.0 * BAR_HEIGHT * (row + 1) as f64;
        shapes += &draw_level(base, &format!("aircraft {aircraft}"));
        for fault in report.fault_occurrences.iter().filter(|fault| fault.aircraft == aircraft) {
            let edges = get_edges(
                fault.frame_index,
                fault.duration_ms.map_or(u64::MAX, |time_ms| time_ms * FRAMES_PER_SECOND / 1000),
            );
            let [time, _, details @ ..] = describe_fault(fault);
            shapes += &draw_bar(
                "fault",
                edges,
                base - BAR_HEIGHT - 2.0,
                BAR_HEIGHT,
                &escape_html(&format!("{time}: {}", details.join(", "))),
            );
        }
        for run in report.missed_runs.iter().filter(|run| run.aircraft == aircraft) {
            let title = format!("{}: {} missed, {}", format_time(run.frame_index), run.count, run.stage.get_label());
            shapes += &draw_bar("missed", get_edges(run.frame_index, run.count), base, BAR_HEIGHT, &title);
        }
    }
    wrap_svg(height, "Upper bars: faults. Lower bars: missed frames. Point at a bar for its details.", &shapes)
}

fn get_duration_s(report: &Report) -> u64 {
    let last_second = report.timeline.last_key_value().map_or(0, |(&second, _)| second);
    (last_second + 1).max(report.frames.total / report.totals.aircraft.max(1) / FRAMES_PER_SECOND)
}

fn get_time_x(time_s: f64, duration_s: u64) -> f64 {
    LEFT + PLOT_WIDTH * (time_s / duration_s as f64).min(1.0)
}

fn draw_time_ticks(duration_s: u64, height: f64) -> String {
    let ticks = (0..=duration_s).step_by(find_tick_step(duration_s));
    ticks.map(|time_s| draw_tick(get_time_x(time_s as f64, duration_s), height, &format!("{time_s} s"))).collect()
}

/// Draws one row of bars for each fault kind and each cause of missed frames, over one time axis.
pub fn draw_timeline(report: &Report) -> String {
    if report.timeline.is_empty() {
        return String::new();
    }
    let duration_s = get_duration_s(report);
    let bin_s = duration_s.div_ceil(MAX_BIN_COUNT);
    let mut rows: BTreeMap<(&str, String), BTreeMap<u64, u64>> = BTreeMap::new();
    for (index, second) in &report.timeline {
        let faults = second.faults.iter().map(|(kind, count)| (("fault", escape_html(kind)), count));
        let missed = second.missed.iter().map(|(cause, count)| (("missed", cause.get_label().to_owned()), count));
        faults
            .chain(missed)
            .for_each(|(key, count)| *rows.entry(key).or_default().entry(index / bin_s).or_default() += count);
    }
    let get_x = |time_s: u64| get_time_x(time_s as f64, duration_s);
    let height = ROW_HEIGHT * rows.len() as f64;
    let mut shapes = draw_time_ticks(duration_s, height);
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
pub fn draw_distribution(histogram_us: &Histogram) -> String {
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
    let (width, height) = ((right - left - 0.7).max(2.0), height.max(2.0));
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
