// How the fleet view and the aircraft view show an aircraft's processes.

import { searchEvents } from "./api.js";
import { getGatewayTimeMs } from "./connection.js";
import { createElement } from "./dom.js";
import { isGatewayEvent } from "./events.js";

/** @typedef {import("./api.js").Aircraft} Aircraft */

/** The heading of each group of processes, by the prefix of their names. */
export const PROCESS_GROUPS = {
  channel: "Channels",
  controller: "Controllers",
  sensor: "Sensors",
  actuator: "Actuators",
};

const RESTART_NOTICE_MS = 60_000;

/** @type {Map<number, import("./api.js").AircraftEvent[]>} */
let restartsByAircraft = new Map();

/** Lanes share the name `actuator:surfaces`, so an aircraft with several calls them `lane:0` to `lane:2`.
 * @param {Aircraft} aircraft @param {Pick<import("./api.js").Process, "name" | "lane">} process */
function getProcessLabel({ processes }, { name, lane }) {
  return lane != null && processes.some((process) => process.lane) ? `lane:${lane}` : name;
}

/** A process that is restarted at once raises no alert, so its aircraft shows the restart for a while. */
export async function refreshRestarts() {
  const { events } = await searchEvents({ kind: "restarted", since_ms: getGatewayTimeMs() - RESTART_NOTICE_MS });
  restartsByAircraft = new Map();
  for (const event of events.filter((event) => !isGatewayEvent(event)))
    restartsByAircraft.set(event.aircraft, [...(restartsByAircraft.get(event.aircraft) ?? []), event]);
}

/** @param {Aircraft} aircraft */
export function listRecentRestarts(aircraft) {
  const events = restartsByAircraft.get(aircraft.number) ?? [];
  return [...new Set(events.map(({ process, lane }) => getProcessLabel(aircraft, { name: process, lane })))];
}

/** @param {Aircraft} aircraft @param {string} group a key of `PROCESS_GROUPS` */
export function createProcessChips(aircraft, group) {
  const processes = aircraft.processes.filter(({ name }) => name.startsWith(group));
  processes.sort((first, second) => (first.lane ?? -1) - (second.lane ?? -1));
  return processes.map((process) => {
    const { health, active, pid } = process;
    const label = getProcessLabel(aircraft, process);
    const attributes = { class: `chip ${health}`, title: `${label}: ${health}, pid ${pid ?? "unknown"}` };
    return createElement("span", attributes, label.replace(`${group}:`, "") + (active ? " active" : ""));
  });
}

/** @param {Aircraft} aircraft */
export function describeAlert(aircraft) {
  const { safe_state_cause, alert_reasons } = aircraft;
  const restarts = listRecentRestarts(aircraft).map((label) => `${label} restarted`);
  const isCauseListed = alert_reasons.some((reason) => reason.includes(safe_state_cause ?? ""));
  return [isCauseListed ? null : safe_state_cause, ...alert_reasons, ...restarts].filter(Boolean).join("; ");
}
