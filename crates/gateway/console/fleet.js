// The fleet view: one row for each aircraft, the worst first.

import { sendRequest } from "./api.js";
import {
  addButtonListener,
  createBadge,
  createElement,
  createRow,
  createTable,
  formatAge,
  updateChildren,
} from "./dom.js";

/** @typedef {import("./api.js").Aircraft} Aircraft */

const ALERT_LEVELS = ["critical", "warning", "none"];

/** The heading of each group of processes, by the prefix of their names. */
export const PROCESS_GROUPS = {
  channel: "Channels",
  controller: "Controllers",
  sensor: "Sensors",
  actuator: "Actuators",
};

/** Laying out hundreds of rows would delay the few that matter. */
const DEFAULT_ROW_COUNT = 40;
const RESTART_NOTICE_MS = 60_000;

/** By aircraft number and process name. @type {Map<string, {pid: number, restartTimeMs: number}>} */
const knownProcesses = new Map();

/** A process that is restarted at once raises no alert, so the page notices its new pid. @param {Aircraft} aircraft */
function listRecentRestarts({ number, processes }) {
  const nowMs = performance.now();
  return processes.filter(({ name, pid }) => {
    const key = `${number}/${name}`;
    const known = knownProcesses.get(key);
    if (pid !== null && pid !== known?.pid) knownProcesses.set(key, { pid, restartTimeMs: known ? nowMs : -Infinity });
    return nowMs - (knownProcesses.get(key)?.restartTimeMs ?? -Infinity) < RESTART_NOTICE_MS;
  });
}

/** Missed frames are left out: they accumulate, so they would reorder rows that need no attention.
 * @param {Aircraft} first @param {Aircraft} second */
function compareSeverity(first, second) {
  return (
    ALERT_LEVELS.indexOf(first.alert) - ALERT_LEVELS.indexOf(second.alert) ||
    first.healthy_channel_count - second.healthy_channel_count ||
    second.alert_reasons.length - first.alert_reasons.length ||
    listRecentRestarts(second).length - listRecentRestarts(first).length ||
    first.number - second.number
  );
}

/** @param {Aircraft} aircraft @param {string} group a key of `PROCESS_GROUPS` */
export function createProcessChips(aircraft, group) {
  const processes = aircraft.processes.filter(({ name }) => name.startsWith(group));
  return processes.map(({ name, health, active, pid }) => {
    const attributes = { class: `chip ${health}`, title: `${name}: ${health}, pid ${pid ?? "unknown"}` };
    return createElement("span", attributes, name.split(":")[1] + (active ? " active" : ""));
  });
}

/** @param {Aircraft} aircraft */
export function describeAlert(aircraft) {
  const { safe_state_cause, alert_reasons } = aircraft;
  const restarts = listRecentRestarts(aircraft).map(({ name }) => `${name} restarted`);
  const isCauseListed = alert_reasons.some((reason) => reason.includes(safe_state_cause ?? ""));
  return [isCauseListed ? null : safe_state_cause, ...alert_reasons, ...restarts].filter(Boolean).join("; ");
}

/** @param {Aircraft} aircraft */
function createAircraftRow(aircraft) {
  const unhealthyActuators = createProcessChips(aircraft, "actuator").filter((chip) => !chip.matches(".healthy"));
  return createRow({ class: aircraft.alert, "data-aircraft": aircraft.number }, [
    [createElement("a", { href: `#/aircraft/${aircraft.number}` }, `Aircraft ${aircraft.number}`)],
    [createBadge(aircraft.mode)],
    [...createProcessChips(aircraft, "channel"), ` ${aircraft.healthy_channel_count}/3`],
    createProcessChips(aircraft, "controller"),
    createProcessChips(aircraft, "sensor"),
    unhealthyActuators.length ? unhealthyActuators : [createElement("span", { class: "chip healthy" }, "all healthy")],
    [aircraft.missed_frame_count.toLocaleString("en")],
    [formatAge(aircraft.data_age_ms)],
    [describeAlert(aircraft)],
  ]);
}

/** @param {string} label @param {number} count @param {string} alert the color of a count above 0 */
function createCounter(label, count, alert = "") {
  const value = createElement("strong", {}, count.toLocaleString("en"));
  return createElement("div", { class: `panel ${count ? alert : ""}` }, value, label);
}

/** @returns {import("./dom.js").View} */
export function createFleetView() {
  const counters = createElement("div", { class: "counters" });
  const rows = createElement("tbody");
  const footer = createElement("footer");
  const headings = ["Aircraft", "Mode", ...Object.values(PROCESS_GROUPS), "Missed frames", "Data age", "Alert"];
  const table = createElement("section", { class: "panel fleet" }, createTable(headings, rows), footer);
  let rowCount = DEFAULT_ROW_COUNT;
  addButtonListener(footer, "expand", () => {
    rowCount = Infinity;
    // The periodic refresh repeats the request and reports its error.
    refresh().catch(() => {});
  });

  async function refresh() {
    /** @type {Aircraft[]} */
    const fleet = (await sendRequest("GET", "aircraft")).aircraft;
    const [criticalCount, warningCount] = ALERT_LEVELS.map(
      (level) => fleet.filter(({ alert }) => alert === level).length,
    );
    const missedCount = fleet.reduce((sum, aircraft) => sum + aircraft.missed_frame_count, 0);
    updateChildren(counters, [
      createCounter(`of ${fleet.length} aircraft flying`, fleet.filter(({ mode }) => mode === "flying").length),
      createCounter("critical", criticalCount, "critical"),
      createCounter("with reduced redundancy", warningCount, "warning"),
      createCounter("missed frames", missedCount),
    ]);
    // Every aircraft's pids must be seen, also those of rows that are not shown.
    fleet.forEach(listRecentRestarts);
    updateChildren(rows, fleet.sort(compareSeverity).slice(0, rowCount).map(createAircraftRow));
    const expandButton = createElement("button", { name: "expand" }, `Show all ${fleet.length} aircraft`);
    updateChildren(footer, fleet.length > rowCount ? [expandButton] : []);
  }

  return {
    element: createElement("div", {}, counters, table),
    refreshPeriodMs: 1000,
    eventTypes: ["aircraft"],
    refresh,
  };
}
