// A plot of one measured quantity against its setpoint.

import { createElement } from "./dom.js";

/**
 * @typedef {{field: string, action: string, label: string, unit: string, min: number, max: number, minSpan: number,
 *   period?: number}} Quantity `minSpan` keeps sensor noise from filling the plot; an angle has a `period`.
 * @typedef {{timeMs: number, samples: Record<string, number | null>, setpoints: Record<string, number>}} Point
 */

/** @type {Quantity[]} */
export const QUANTITIES = [
  { field: "altitude_m", action: "set-altitude", label: "Altitude", unit: "m", min: 0, max: 15000, minSpan: 40 },
  {
    field: "heading_deg",
    action: "set-heading",
    label: "Heading",
    unit: "°",
    min: 0,
    max: 360,
    minSpan: 10,
    period: 360,
  },
  { field: "airspeed_m_s", action: "set-airspeed", label: "Airspeed", unit: "m/s", min: 30, max: 300, minSpan: 10 },
];

export const PLOT_DURATION_MS = 60_000;

/** A longer interval without data is drawn as a gap. */
const MAX_POINT_GAP_MS = 1500;
const [LEFT, RIGHT, TOP, BOTTOM] = [42, 400, 8, 138];

/** @param {number} value @param {string} unit */
export function formatQuantity(value, unit) {
  return `${Number(value.toFixed(1))}${unit === "°" ? "" : " "}${unit}`;
}

/** Shifts each angle by whole periods to the one nearest its predecessor, so that 359 to 1 is a small step.
 * @param {number[]} values @param {number} start @param {number} [period] */
function unwrapAngles(values, start, period) {
  if (!period) return values;
  let previous = start;
  return values.map((value) => (previous = value - period * Math.round((value - previous) / period)));
}

/** @param {Quantity} quantity @param {Point[]} allPoints oldest first @param {number} nowMs */
export function createPlot({ field, label, unit, minSpan, period }, allPoints, nowMs) {
  const points = allPoints.filter(({ samples }) => samples[field] != null);
  const latest = points.at(-1);
  const title = createElement("h2", {}, label);
  if (!latest) return createElement("section", { class: "panel" }, title, `No recent sample of ${field}.`);

  const start = Number(points[0].samples[field]);
  const measured = unwrapAngles(
    points.map(({ samples }) => Number(samples[field])),
    start,
    period,
  );
  const setpoints = points.map((point, index) => unwrapAngles([point.setpoints[field]], measured[index], period)[0]);
  const [lowest, highest] = [Math.min(...measured, ...setpoints), Math.max(...measured, ...setpoints)];
  const span = Math.max(minSpan, (highest - lowest) * 1.2);
  const axisMin = (lowest + highest - span) / 2;
  const getY = (/** @type {number} */ value) => (BOTTOM - ((value - axisMin) / span) * (BOTTOM - TOP)).toFixed(1);

  /** @param {string} className @param {number[]} values */
  const createLine = (className, values) => {
    const segments = points.map(({ timeMs }, index) => {
      const x = RIGHT - ((nowMs - timeMs) / PLOT_DURATION_MS) * (RIGHT - LEFT);
      const isConnected = index > 0 && timeMs - points[index - 1].timeMs < MAX_POINT_GAP_MS;
      return `${isConnected ? "L" : "M"}${x.toFixed(1)} ${getY(values[index])}`;
    });
    return createElement("path", { class: className, d: segments.join("") });
  };

  const magnitude = 10 ** Math.floor(Math.log10(span / 4));
  const step = magnitude * ([1, 2, 5].find((factor) => factor * magnitude >= span / 5) ?? 10);
  const axes = [];
  for (let value = Math.ceil(axisMin / step) * step; value <= axisMin + span; value += step) {
    const text = String(period ? ((value % period) + period) % period : value);
    axes.push(createElement("path", { class: "grid", d: `M${LEFT} ${getY(value)}H${RIGHT}` }));
    axes.push(createElement("text", { x: LEFT - 6, y: getY(value), dy: 4, "text-anchor": "end" }, text));
  }
  axes.push(createElement("text", { x: LEFT, y: BOTTOM + 16 }, `−${PLOT_DURATION_MS / 1000} s`));
  axes.push(createElement("text", { x: RIGHT, y: BOTTOM + 16, "text-anchor": "end" }, "now"));

  const reading = createElement("strong", {}, formatQuantity(Math.round(Number(latest.samples[field])), unit));
  const legend = createElement("span", {}, `setpoint ${formatQuantity(latest.setpoints[field], unit)}`);
  const svgAttributes = { viewBox: `0 0 ${RIGHT + 2} ${BOTTOM + 18}`, role: "img", "aria-label": `${label} over time` };
  return createElement(
    "section",
    { class: "panel plot", "data-field": field },
    createElement("div", {}, title, reading, legend),
    createElement("svg", svgAttributes, ...axes, createLine("setpoint", setpoints), createLine("measured", measured)),
  );
}
