// The plots of an aircraft: the last minute, or the minute around a past time with its events.

import { QUANTITIES } from "./actions.js";
import { fetchTelemetry } from "./api.js";
import { getMessage, getStatus } from "./connection.js";
import {
  createAircraftLink,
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
    addPoint({ samples, setpoints, sample_age_ms }, nowMs) {
      if (sample_age_ms !== null) points.push({ time_unix_ms: nowMs - sample_age_ms, samples, setpoints });
      points = points.filter(({ time_unix_ms }) => nowMs - time_unix_ms <= PLOT_DURATION_MS);
      lastUpdateMs = nowMs;
      return points;
    },
  };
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
  const summary = createElement(
    "section",
    { class: "panel summary" },
    createElement("h1", {}, createAircraftLink(number), `at ${formatTime(timeMs)} UTC`),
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
        QUANTITIES.map((quantity) => createPlot(quantity, points, until_ms, timeMs)),
      );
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
