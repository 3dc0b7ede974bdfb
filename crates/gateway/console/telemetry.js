// The plots of an aircraft: the last minute, or the minute around a past time with its events.

import { fetchTelemetry, searchEvents } from "./api.js";
import { getMessage, getStatus } from "./connection.js";
import {
  createAircraftLink,
  createBadge,
  createElement,
  createNotFoundPanel,
  createPanel,
  formatTime,
  getFlightUrl,
  updateChildren,
} from "./dom.js";
import { createEventTable } from "./events.js";
import { parseTimeInterval } from "./input.js";
import { MAX_POINT_GAP_MS, PLOT_DURATION_MS, createPlot } from "./plot.js";
import { listStoredSeries } from "./signal-plots.js";

/** The stored points of the last minute, followed by the more frequent ones that the page has seen.
 * @param {number} number */
export function createLiveTelemetry(number) {
  /** @type {import("./api.js").Point[]} */
  let points = [];
  let lastUpdateMs = -Infinity;
  return {
    /** Fills the gap after a reload, a hidden tab or a failed request. @param {number} nowMs */
    async loadMissingPoints(nowMs) {
      if (nowMs - lastUpdateMs < MAX_POINT_GAP_MS) return;
      // The current state and the controls must not depend on the stored points.
      points = (await fetchTelemetry(number, { duration_ms: PLOT_DURATION_MS }).catch(() => ({ points }))).points;
    },
    /** Returns the points, oldest first. @param {import("./api.js").AircraftDetail} aircraft @param {number} nowMs */
    addPoint({ samples, setpoints, output, telemetry, navigation: { position }, sample_age_ms }, nowMs) {
      if (sample_age_ms !== null)
        points.push({ time_unix_ms: nowMs - sample_age_ms, samples, setpoints, output, telemetry, position });
      points = points.filter(({ time_unix_ms }) => nowMs - time_unix_ms <= PLOT_DURATION_MS);
      lastUpdateMs = nowMs;
      return points;
    },
  };
}

/** Returns the aircraft's mode in the second from `timeMs`, by its stored events.
 * @param {number} aircraft @param {number} timeMs @param {boolean} hasTelemetry */
async function fetchPastMode(aircraft, timeMs, hasTelemetry) {
  /** @param {string} kind @param {number} until_ms */
  const fetchLatestTimeUs = async (kind, until_ms) =>
    (await searchEvents({ aircraft, kind, until_ms, limit: 1 })).events.at(0)?.time_unix_us ?? 0;
  for (const [mode, startKind, endKind] of [
    ["safe_state", "safe_state_entered", "safe_state_left"],
    ["unreachable", "unreachable", "reachable"],
  ]) {
    const startUs = await fetchLatestTimeUs(startKind, timeMs + 999);
    if (startUs && startUs > (await fetchLatestTimeUs(endKind, timeMs))) return mode;
  }
  return hasTelemetry ? "flying" : "unknown";
}

/** It has no controls, since its readings are not current.
 * @param {number} number @param {string} timeText @returns {import("./main.js").View} */
export function createPastFlightView(number, timeText) {
  let timeMs = 0;
  try {
    timeMs = parseTimeInterval(timeText).firstMs;
  } catch (error) {
    return { element: createNotFoundPanel(`${getMessage(error)}.`) };
  }
  const [since_ms, until_ms] = [Math.max(0, timeMs - PLOT_DURATION_MS / 2), timeMs + PLOT_DURATION_MS / 2];
  const notice = createElement("p", { class: "alert warning" });
  const mode = createElement("span");
  const summary = createElement(
    "section",
    { class: "panel summary" },
    createElement("h1", {}, createAircraftLink(number), `at ${formatTime(timeMs)} UTC`, mode),
    createElement("a", { href: getFlightUrl(number, since_ms) }, "Earlier"),
    createElement("a", { href: getFlightUrl(number, until_ms) }, "Later"),
  );
  const plots = createElement("div", { class: "plots" });
  const events = createEventTable();
  const element = createElement(
    "div",
    { class: "past" },
    summary,
    notice,
    plots,
    createPanel("Events", events.element),
  );

  async function refreshPlots() {
    try {
      const { points, retention_s } = await fetchTelemetry(number, { until_ms, duration_ms: PLOT_DURATION_MS });
      notice.textContent = points.length ? "" : `No telemetry for this minute. It is kept for ${retention_s / 3600} h.`;
      updateChildren(
        plots,
        listStoredSeries().map((series) => createPlot(series, points, until_ms, timeMs)),
      );
      const hasTelemetry = points.some(({ time_unix_ms }) => Math.abs(time_unix_ms - timeMs) < MAX_POINT_GAP_MS);
      updateChildren(mode, [createBadge(await fetchPastMode(number, timeMs, hasTelemetry))]);
    } catch (error) {
      if (getStatus(error) !== 404) throw error;
      updateChildren(element, [createNotFoundPanel(`This gateway has no aircraft ${number}.`)]);
    }
  }

  async function refreshView() {
    await Promise.all([refreshPlots(), events.loadPage({ aircraft: number, since_ms, until_ms })]);
  }

  return { element, poll: { periodMs: 1000, sendRequests: refreshView } };
}
