// A plot of one measured quantity against its setpoint.

import { formatQuantity, getDifference } from "./actions.js";
import { createElement } from "./dom.js";

/** @typedef {{timeMs: number} & Pick<import("./api.js").AircraftDetail, "samples" | "setpoints">} Point */

export const PLOT_DURATION_MS = 60_000;

/** A longer interval without data is drawn as a gap, and an older sample is not shown as the current value. */
const MAX_POINT_GAP_MS = 1500;
const [LEFT, RIGHT, TOP, BOTTOM] = [42, 400, 8, 138];

/** Shifts each angle by whole periods to the one nearest its predecessor, so that 359 to 1 is a small step.
 * @param {number[]} values @param {number} start @param {number} [period] */
function unwrapAngles(values, start, period) {
  if (!period) return values;
  let previous = start;
  return values.map((value) => (previous += getDifference(value, previous, period)));
}

/** @param {import("./actions.js").Quantity} quantity @param {Point[]} allPoints oldest first @param {number} nowMs */
export function createPlot(quantity, allPoints, nowMs) {
  const { field, label, unit } = quantity;
  const points = allPoints.filter(({ samples }) => samples[field] != null);
  const latest = points.at(-1);
  const isCurrent = latest && nowMs - latest.timeMs < MAX_POINT_GAP_MS;
  const reading = isCurrent ? formatQuantity(Math.round(Number(latest.samples[field])), unit) : "no data";
  const setpoint = isCurrent ? latest.setpoints?.[field] : undefined;
  const legend = `setpoint ${setpoint === undefined ? "unknown" : formatQuantity(setpoint, unit)}`;
  const heading = [
    createElement("h2", {}, label),
    createElement("strong", {}, reading),
    createElement("span", {}, legend),
  ];
  const svgAttributes = { viewBox: `0 0 ${RIGHT + 2} ${BOTTOM + 18}`, role: "img", "aria-label": `${label} over time` };
  return createElement(
    "section",
    { class: "panel plot", "data-field": field },
    createElement("div", {}, ...heading),
    createElement("svg", svgAttributes, ...(latest ? drawPoints(quantity, points, nowMs) : [])),
  );
}

/** @param {import("./actions.js").Quantity} quantity @param {Point[]} points at least one @param {number} nowMs */
function drawPoints({ field, minSpan, period }, points, nowMs) {
  const start = Number(points[0].samples[field]);
  const measured = unwrapAngles(
    points.map(({ samples }) => Number(samples[field])),
    start,
    period,
  );
  const setpoints = points.map(
    (point, index) => unwrapAngles([point.setpoints?.[field] ?? NaN], measured[index], period)[0],
  );
  const knownValues = [...measured, ...setpoints].filter(Number.isFinite);
  const [lowest, highest] = [Math.min(...knownValues), Math.max(...knownValues)];
  const span = Math.max(minSpan, (highest - lowest) * 1.2);
  const axisMin = (lowest + highest - span) / 2;
  const getY = (/** @type {number} */ value) => (BOTTOM - ((value - axisMin) / span) * (BOTTOM - TOP)).toFixed(1);

  /** @param {string} className @param {number[]} values */
  const createLine = (className, values) => {
    const segments = points.map(({ timeMs }, index) => {
      if (!Number.isFinite(values[index])) return "";
      const x = RIGHT - ((nowMs - timeMs) / PLOT_DURATION_MS) * (RIGHT - LEFT);
      const isConnected = Number.isFinite(values[index - 1]) && timeMs - points[index - 1].timeMs < MAX_POINT_GAP_MS;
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
  return [...axes, createLine("setpoint", setpoints), createLine("measured", measured)];
}
