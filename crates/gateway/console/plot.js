// A plot of one signal, against its setpoint if it has one.

import { formatQuantity, getDifference } from "./actions.js";
import { createElement, formatTime } from "./dom.js";

/**
 * @typedef {import("./api.js").Point} Point
 * @typedef {{source: import("./signals.js").Source, field: string, label: string, minSpan: number, period?: number,
 *   variants?: string[], formatValue: (value: number) => string, setpoint?: {name: string, unit: string}}} Series
 */

export const PLOT_DURATION_MS = 60_000;

/** A longer interval without data is drawn as a gap. */
export const MAX_POINT_GAP_MS = 2000;
export const MAX_READING_AGE_MS = 1500;
const [LEFT, RIGHT, TOP, BOTTOM] = [42, 400, 8, 138];

/** Shifts each angle by whole periods to the one nearest its predecessor, so that 359 to 1 is a small step.
 * @param {number[]} values @param {number} start @param {number} [period] */
function unwrapAngles(values, start, period) {
  if (!period) return values;
  let previous = start;
  return values.map((value) => (previous += getDifference(value, previous, period)));
}

/**
 * @param {Series} series @param {Point[]} allPoints oldest first
 * @param {number} endMs the time at the right edge @param {number} readingMs the time of the reading, if it is earlier
 */
export function createPlot(series, allPoints, endMs, readingMs = endMs) {
  const { source, field, label, formatValue, setpoint: { name, unit } = { name: "", unit: "" } } = series;
  const points = allPoints.filter((point) => point[source]?.[field] != null);
  const latest = points.filter(({ time_unix_ms }) => time_unix_ms <= readingMs).at(-1);
  const isCurrent = latest && readingMs - latest.time_unix_ms < MAX_READING_AGE_MS;
  const reading = isCurrent ? formatValue(Number(latest[source]?.[field])) : "no data";
  const setpoint = isCurrent ? latest.setpoints?.[name] : undefined;
  const legend = `setpoint ${setpoint === undefined ? "unknown" : formatQuantity(setpoint, unit)}`;
  const heading = [
    createElement("h2", {}, label),
    createElement("strong", {}, reading),
    Boolean(name) && createElement("span", {}, legend),
  ];
  const svgAttributes = { viewBox: `0 0 ${RIGHT + 2} ${BOTTOM + 18}`, role: "img", "aria-label": `${label} over time` };
  return createElement(
    "section",
    { class: "panel plot", "data-field": field },
    createElement("div", {}, ...heading),
    createElement(
      "svg",
      svgAttributes,
      ...drawTimeAxis(endMs, readingMs),
      ...(points.length ? drawPoints(series, points, endMs) : []),
    ),
  );
}

/** @param {number} ageMs the time before the right edge */
function getX(ageMs) {
  return (RIGHT - (ageMs / PLOT_DURATION_MS) * (RIGHT - LEFT)).toFixed(1);
}

/** @param {number} endMs @param {number} readingMs */
function drawTimeAxis(endMs, readingMs) {
  const isLive = readingMs === endMs;
  const [start, end] = isLive
    ? [`−${PLOT_DURATION_MS / 1000} s`, "now"]
    : [endMs - PLOT_DURATION_MS, endMs].map((timeMs) => formatTime(timeMs).slice(11));
  return [
    createElement("text", { x: LEFT, y: BOTTOM + 16 }, start),
    createElement("text", { x: RIGHT, y: BOTTOM + 16, "text-anchor": "end" }, end),
    !isLive && createElement("path", { class: "marker", d: `M${getX(endMs - readingMs)} ${TOP}V${BOTTOM}` }),
  ];
}

/** @param {Series} series @param {Point[]} points at least one @param {number} endMs */
function drawPoints({ source, field, minSpan, period, variants, setpoint }, points, endMs) {
  const start = Number(points[0][source]?.[field]);
  const measured = unwrapAngles(
    points.map((point) => Number(point[source]?.[field])),
    start,
    period,
  );
  const setpoints = points.map(
    (point, index) => unwrapAngles([point.setpoints?.[setpoint?.name ?? ""] ?? NaN], measured[index], period)[0],
  );
  const knownValues = [...measured, ...setpoints].filter(Number.isFinite);
  const [lowest, highest] = [Math.min(...knownValues), Math.max(...knownValues)];
  const span = Math.max(minSpan, (highest - lowest) * 1.2);
  const axisMin = (lowest + highest - span) / 2;
  const getY = (/** @type {number} */ value) => (BOTTOM - ((value - axisMin) / span) * (BOTTOM - TOP)).toFixed(1);

  /** @param {string} className @param {number[]} values */
  const createLine = (className, values) => {
    const segments = points.map(({ time_unix_ms: timeMs }, index) => {
      if (!Number.isFinite(values[index])) return "";
      const isConnected =
        Number.isFinite(values[index - 1]) && timeMs - points[index - 1].time_unix_ms < MAX_POINT_GAP_MS;
      return `${isConnected ? "L" : "M"}${getX(endMs - timeMs)} ${getY(values[index])}`;
    });
    return createElement("path", { class: className, d: segments.join("") });
  };

  const magnitude = 10 ** Math.floor(Math.log10(span / 4));
  const step = magnitude * ([1, 2, 5].find((factor) => factor * magnitude >= span / 5) ?? 10);
  const axes = [];
  for (let value = Math.ceil(axisMin / step) * step; value <= axisMin + span; value += step) {
    const number = Number((period ? ((value % period) + period) % period : value).toFixed(9));
    const text = variants?.length ? (variants[number] ?? "") : String(number);
    axes.push(createElement("path", { class: "grid", d: `M${LEFT} ${getY(value)}H${RIGHT}` }));
    // A variant's name can be wider than the margin.
    const alignment = variants?.length
      ? { x: 0, dy: -3, "text-anchor": "start" }
      : { x: LEFT - 6, dy: 4, "text-anchor": "end" };
    axes.push(createElement("text", { ...alignment, y: getY(value) }, text));
  }
  return [...axes, createLine("setpoint", setpoints), createLine("measured", measured)];
}
