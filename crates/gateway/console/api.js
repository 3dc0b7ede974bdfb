// The gateway's HTTP API. The types are the parts of /openapi.json that the console reads.

import { sendRequest } from "./connection.js";

/**
 * @typedef {{name: string, rights: "view" | "command" | "hazardous"}} Operator
 * @typedef {{min: number, max: number}} ValueRange
 * @typedef {{name: string, range: ValueRange | null}} Action
 * @typedef {{time_unix_ms: number, clock_error?: string, replicas: string[], actions: Action[]}} GatewayDescription
 * @typedef {{name: string, lane?: number | null, pid: number | null, health: string, active: boolean}} Process
 * @typedef {{
 *   number: number, mode: string, alert: "none" | "warning" | "critical", alert_reasons: string[],
 *   healthy_channel_count: number, safe_state_cause: string | null, missed_frame_count: number | null,
 *   data_age_ms: number | null, processes: Process[], unacknowledged_alert: Alert | null,
 *   setpoints: Record<string, number> | null
 * }} Aircraft
 * @typedef {{process: string, frames: string}} FrameStrip
 * @typedef {Aircraft & {
 *   recent_frames: FrameStrip[], samples: Record<string, number | null>, sample_age_ms: number | null,
 *   setpoint_ranges: Record<string, ValueRange>
 * }} AircraftDetail
 * @typedef {{id: string, action: string, value?: number, issued_at_ms: number, ttl_ms: number}} CommandRequest
 * @typedef {{
 *   id: string, action: string, value: number | null, aircraft: number, state: string, reason: string | null,
 *   operator: string | null, first_bound_frame: number | null, bound_frame: number | null,
 *   executed_frame: number | null, cancel_requested: boolean, cancelled_by: string | null,
 *   stages: {state: string, time_unix_us: number}[]
 * }} Command
 * @typedef {Pick<Command, "state" | "reason"> & Partial<Command>} Outcome
 * @typedef {{aircraft: number, time_unix_us: number, end_time_unix_us: number | null, reasons: string[]}} Alert
 * @typedef {{
 *   time_unix_us: number, aircraft: number, kind: string, process: string, lane: number | null, cause: string,
 *   frame: number | null
 * }} AircraftEvent
 * @typedef {{time_unix_ms: number} & Pick<AircraftDetail, "samples" | "setpoints">} Point
 * @typedef {Record<string, string | number>} Query
 */

/** The ID is in the query, since browsers and proxies normalize a path. @param {string} id */
export function getCommandPath(id) {
  return `command?${new URLSearchParams({ id })}`;
}

/** Returns whether the gateway hears a controller of the aircraft, and not `name`. Without a reply it returns false.
 * @param {number} aircraft @param {string} name */
export async function isProcessDown(aircraft, name) {
  /** @type {Aircraft | null} */
  const status = await sendRequest("GET", `aircraft/${aircraft}`).catch(() => null);
  const heardNames = status?.processes.flatMap((process) => (process.health === "silent" ? [] : process.name)) ?? [];
  return heardNames.some((heard) => heard.startsWith("controller:")) && !heardNames.includes(name);
}

/** @param {string} path @param {Query} query @param {Record<string, string>} [headers] */
function sendQuery(path, query, headers) {
  const entries = Object.entries(query).map(([name, value]) => [name, String(value)]);
  return sendRequest("GET", `${path}?${new URLSearchParams(entries)}`, undefined, headers);
}

/** A request that waited for a starting gateway would occupy a connection, and hide the commands that it already has.
 * @param {Query} query @returns {Promise<{commands: Command[], next: number | null, is_recovering?: boolean}>} */
export function searchHistory(query) {
  return sendQuery("commands", query, { Prefer: "wait=0" });
}

/** @param {Query} query @returns {Promise<{events: AircraftEvent[], next: number | null}>} */
export function searchEvents(query) {
  return sendQuery("history/events", query);
}

/** @param {number} aircraft @param {Query} query @returns {Promise<{points: Point[], retention_s: number}>} */
export function fetchTelemetry(aircraft, query) {
  return sendQuery(`aircraft/${aircraft}/telemetry`, query);
}
