// The aircraft view: its processes, recent frames, flight plots and commands.

import { sendRequest } from "./api.js";
import { createCommandPanel } from "./command.js";
import { createBadge, createElement, createPanel, formatAge, updateChildren } from "./dom.js";
import { PROCESS_GROUPS, createProcessChips, describeAlert } from "./fleet.js";
import { createHistoryTable } from "./history.js";
import { PLOT_DURATION_MS, QUANTITIES, createPlot } from "./plot.js";

/** @typedef {import("./api.js").AircraftDetail} AircraftDetail */

const RECENT_COMMAND_COUNT = 8;

/** @param {import("./api.js").FrameStrip} strip @param {AircraftDetail} aircraft */
function createFrameStrip({ process, frames }, aircraft) {
  const health = aircraft.processes.find(({ name }) => name === process)?.health ?? "silent";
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

/** @param {AircraftDetail} aircraft */
function createSummary(aircraft) {
  /** @param {string} label @param {import("./dom.js").Child[]} values */
  const createItem = (label, ...values) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, ...values));
  return [
    createElement("h1", {}, `Aircraft ${aircraft.number}`, createBadge(aircraft.mode)),
    createElement(
      "dl",
      {},
      ...Object.entries(PROCESS_GROUPS).map(([group, label]) =>
        createItem(label, ...createProcessChips(aircraft, group)),
      ),
      createItem("Missed frames", aircraft.missed_frame_count.toLocaleString("en")),
      createItem("Data age", formatAge(aircraft.data_age_ms)),
    ),
    createElement("p", { class: `alert ${aircraft.alert}`, role: "status" }, describeAlert(aircraft)),
  ];
}

/** @param {number} number @param {import("./api.js").Operator} operator @returns {import("./dom.js").View} */
export function createAircraftView(number, operator) {
  const summary = createElement("section", { class: "panel summary" });
  const plots = createElement("div", { class: "plots" });
  const strips = createElement("div");
  const legendTexts = { present: "voted, or applied", absent: "no vote, or missed", unreported: "no report" };
  const legendItems = Object.entries(legendTexts).map(([name, text]) => createElement("span", { class: name }, text));
  const legend = createElement("p", { class: "legend" }, ...legendItems);
  const commandPanel = createCommandPanel(number, operator);
  const history = createHistoryTable(operator);
  /** @type {import("./plot.js").Point[]} */
  let points = [];
  /** @type {number | null} */
  let plottedFrame = null;

  async function refreshAircraft() {
    /** @type {AircraftDetail} */
    const aircraft = await sendRequest("GET", `aircraft/${number}`);
    const { samples, setpoints, applied_frame } = aircraft;
    const nowMs = performance.now();
    if (setpoints && applied_frame !== plottedFrame && aircraft.mode === "flying") {
      points.push({ timeMs: nowMs, samples, setpoints });
    }
    plottedFrame = applied_frame;
    points = points.filter(({ timeMs }) => nowMs - timeMs <= PLOT_DURATION_MS);
    updateChildren(summary, createSummary(aircraft));
    updateChildren(
      plots,
      QUANTITIES.map((quantity) => createPlot(quantity, points, nowMs)),
    );
    updateChildren(
      strips,
      aircraft.recent_frames.map((strip) => createFrameStrip(strip, aircraft)),
    );
  }

  async function refresh() {
    const query = { aircraft: String(number), limit: String(RECENT_COMMAND_COUNT) };
    await Promise.all([refreshAircraft(), history.loadPage(query), commandPanel.refresh()]);
  }

  const frames = createPanel("Last 64 frames", strips, legend);
  const controls = createElement("div", { class: "controls" }, frames, commandPanel.element);
  const element = createElement("div", {}, summary, plots, controls, createPanel("Recent commands", history.element));
  return { element, refreshPeriodMs: 250, eventTypes: [], refresh };
}
