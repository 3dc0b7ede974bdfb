// The aircraft view: its processes, recent frames, flight plots, commands and events.

import { createCommandPanel } from "./command.js";
import { getGatewayTimeMs, getStatus, sendRequest } from "./connection.js";
import {
  createBadge,
  createElement,
  createNotFoundPanel,
  createPanel,
  formatAge,
  formatAircraft,
  updateChildren,
} from "./dom.js";
import { createEffectChips, fetchEffects } from "./effects.js";
import { createEventTable } from "./events.js";
import { createHistoryTable } from "./history.js";
import { MAX_READING_AGE_MS, createPlot } from "./plot.js";
import { PROCESS_GROUPS, createProcessChips, describeAlert } from "./processes.js";
import { createSignalPanel, listLiveSeries } from "./signal-plots.js";
import { createLiveTelemetry } from "./telemetry.js";

/** @typedef {import("./api.js").AircraftDetail} AircraftDetail */

const RECENT_ROW_COUNT = 8;
const POLL_PERIOD_MS = 250;
const POLLS_PER_EFFECT_REFRESH = 4;

/** @param {import("./api.js").FrameStrip} strip @param {AircraftDetail} aircraft */
function createFrameStrip({ process, frames }, aircraft) {
  // The lanes share one strip, which has the health of their majority.
  const healths = aircraft.processes.filter(({ name }) => name === process).map(({ health }) => health);
  const problems = healths.filter((health) => health !== "healthy");
  const health = problems.length > healths.length / 2 ? problems[0] : "healthy";
  // The heartbeat's own frame was still in progress, so a 0 there is not a miss.
  const marks = [...(health === "silent" ? "?".repeat(frames.length) : frames.replace(/0$/, "?"))];
  const cells = marks.map((mark, index) => {
    const className = { 1: health === "faulty" ? "excluded" : "present", 0: "absent" }[mark] ?? "unreported";
    return createElement("rect", { class: className, x: index * 10, width: 8, height: 16, rx: 1.5 });
  });
  const svg = createElement("svg", { viewBox: `0 0 ${frames.length * 10} 16`, preserveAspectRatio: "none" }, ...cells);
  const status = createElement("span", { class: `chip ${health}` }, health);
  return createElement(
    "div",
    { class: "strip", "data-process": process },
    createElement("code", {}, process),
    svg,
    status,
  );
}

/** @param {AircraftDetail} aircraft @param {number} requestTimeMs
 * @param {import("./effects.js").Effects | null} effects */
function createSummary(aircraft, requestTimeMs, effects) {
  /** @param {string} label @param {import("./dom.js").Child[]} values */
  const createItem = (label, ...values) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, ...values));
  return [
    createElement(
      "h1",
      {},
      `Aircraft ${formatAircraft(aircraft.number, aircraft.tail_number)}`,
      createBadge(aircraft.mode),
    ),
    createElement(
      "dl",
      {},
      ...Object.entries(PROCESS_GROUPS).map(([group, label]) =>
        createItem(label, ...createProcessChips(aircraft, group)),
      ),
      createItem("Missed frames", aircraft.missed_frame_count?.toLocaleString("en") ?? "no data"),
      createItem("Data age", formatAge(aircraft.data_age_ms, requestTimeMs)),
      createItem("Position", createElement("a", { href: `#/map?aircraft=${aircraft.number}` }, "Show on map")),
    ),
    // Both lines are always there, so that neither moves the controls.
    createElement("p", { class: "effects muted" }, "In effect: ", ...createEffectChips(effects)),
    createElement("p", { class: `alert ${aircraft.alert}`, role: "status" }, describeAlert(aircraft) || "No alert"),
  ];
}

/** @param {import("./main.js").Session} session @param {number} number @returns {import("./main.js").View} */
export function createAircraftView(session, number) {
  const summary = createElement("section", { class: "panel summary" });
  const plots = createElement("div", { class: "plots" });
  const strips = createElement("div");
  const legendTexts = { present: "voted, or applied", absent: "no vote, or missed", unreported: "no report" };
  const legendItems = Object.entries(legendTexts).map(([name, text]) => createElement("span", { class: name }, text));
  const legend = createElement("p", { class: "legend" }, ...legendItems);
  /** @type {AircraftDetail} */
  let detail;
  /** When `detail` was requested, by `performance.now()`. It is no older than that, however long the reply took. */
  let detailTimeMs = 0;
  /** @type {import("./api.js").Point[]} */
  let points = [];
  /** @type {import("./effects.js").Effects | null} */
  let effects = null;
  let pollCount = 0;
  const commandPanel = createCommandPanel(session, number, () => detail);
  const history = createHistoryTable(session);
  const telemetry = createLiveTelemetry(number);
  const signals = createSignalPanel();
  const events = createEventTable();
  const eventsLink = createElement("a", { href: `#/events?aircraft=${number}` }, "Show all");
  commandPanel.element.classList.add("controls");
  const content = createElement(
    "div",
    { class: "aircraft-view" },
    summary,
    plots,
    commandPanel.element,
    createPanel("Last 64 frames", strips, legend),
    signals.element,
    createPanel("Recent commands", history.element),
    createPanel("Recent events", events.element, createElement("footer", {}, eventsLink)),
  );
  const notFoundPanel = createNotFoundPanel(`This gateway has no aircraft ${number}.`);
  // The controls appear only once the gateway has confirmed that the aircraft exists.
  const element = createElement("div");
  const showContent = (/** @type {Element} */ child) => child.parentNode || element.replaceChildren(child);

  function renderAircraft() {
    const nowMs = getGatewayTimeMs();
    updateChildren(summary, createSummary(detail, detailTimeMs, effects));
    updateChildren(
      plots,
      listLiveSeries().map((series) => createPlot(series, points, nowMs)),
    );
    updateChildren(
      strips,
      detail.recent_frames.map((strip) => createFrameStrip(strip, detail)),
    );
    const ageMs = (detail.sample_age_ms ?? Infinity) + performance.now() - detailTimeMs;
    signals.renderSignals(ageMs < MAX_READING_AGE_MS ? detail : null);
    commandPanel.showSettings();
    showContent(content);
  }

  async function refreshView() {
    try {
      const [requestTimeMs, gatewayTimeMs] = [performance.now(), getGatewayTimeMs()];
      const loading = telemetry.loadMissingPoints(gatewayTimeMs);
      [detail] = await Promise.all([sendRequest("GET", `aircraft/${number}`), loading]);
      [detailTimeMs, points] = [requestTimeMs, telemetry.addPoint(detail, gatewayTimeMs)];
      renderAircraft();
    } catch (error) {
      if (getStatus(error) !== 404) throw error;
      showContent(notFoundPanel);
      return;
    }
    await Promise.all([history, events].map((table) => table.loadPage({ aircraft: number, limit: RECENT_ROW_COUNT })));
    if (pollCount++ % POLLS_PER_EFFECT_REFRESH === 0) effects = await fetchEffects(number);
  }

  return {
    element,
    poll: { periodMs: POLL_PERIOD_MS, sendRequests: refreshView },
    renderSession: commandPanel.renderPanel,
    renderAges: () => content.parentNode && performance.now() - detailTimeMs > 2 * POLL_PERIOD_MS && renderAircraft(),
  };
}
