// The gateway's HTTP API. The types are the parts of /openapi.json that the console reads.

import { sendRequest } from "./connection.js";

/**
 * @typedef {{name: string, rights: "view" | "command" | "hazardous" | "admin"}} Operator
 * @typedef {{min: number, max: number, unit: string}} ValueRange
 * @typedef {{field: string, range: ValueRange, period: number | null, confirmation_threshold: number}} Setpoint
 * @typedef {{
 *   name: string, min: number, max: number, unit: string | null, variants: string[], role: string | null,
 *   is_integer: boolean, is_wrapping: boolean, is_optional: boolean
 * }} Field
 * @typedef {{
 *   name: string, label: string, is_protective: boolean, supersedes: string[], setpoint: Setpoint | null,
 *   is_hazardous: boolean, shape: "none" | "single" | "struct" | "table",
 *   setting: string | null, role: string | null, max_row_count: number | null, arguments: Field[]
 * }} Action
 * @typedef {any} CommandValue the JSON that the action's `shape` describes
 * @typedef {{latitude_deg: number, longitude_deg: number}} Position
 * @typedef {{altitude_m: number | null, heading_deg: number | null}} FlightState
 * @typedef {Position & FlightState & {number: number, age_ms: number}} AircraftPosition
 * @typedef {{time_unix_ms: number, clock_error?: string, replicas: string[], id_prefix: string | null,
 *   other_gateways?: OtherGateway[]}} GatewayDescription
 * @typedef {{index: number, hosts: string[], active_aircraft: number[], id_prefix: string | null,
 *   error: string | null}} OtherGateway
 * @typedef {{name: string, lane?: number | null, pid: number | null, health: string, active: boolean}} Process
 * @typedef {{
 *   number: number, mode: string, alert: "none" | "warning" | "critical", alert_reasons: string[],
 *   healthy_channel_count: number, safe_state_cause: string | null, missed_frame_count: number | null,
 *   data_age_ms: number | null, processes: Process[], unacknowledged_alert: Alert | null,
 *   setpoints: Record<string, CommandValue> | null, tail_number: string | null
 * }} Aircraft
 * @typedef {{process: string, frames: string}} FrameStrip
 * @typedef {Aircraft & {
 *   recent_frames: FrameStrip[], samples: Record<string, number | null>, sample_age_ms: number | null,
 *   setpoint_ranges: Record<string, ValueRange>, output: Record<string, number>, telemetry: Record<string, number>,
 *   navigation: FlightState & {position: Position | null, airspeed_m_s: number | null}
 * }} AircraftDetail
 * @typedef {{id: string, action: string, value?: CommandValue, issued_at_ms: number, ttl_ms: number}} CommandRequest
 * @typedef {{
 *   id: string, action: string, value: CommandValue, aircraft: number, state: string, reason: string | null,
 *   operator: string | null, first_bound_frame: number | null, bound_frame: number | null,
 *   executed_frame: number | null, cancel_requested: boolean, cancelled_by: string | null,
 *   stages: {state: string, time_unix_us: number}[]
 * }} Command
 * @typedef {Pick<Command, "state" | "reason"> & Partial<Command>} Outcome
 * @typedef {{commands: Command[], next: number | null, incomplete_aircraft: number[]}} HistoryPage
 * @typedef {{aircraft: number, mode: string, time_unix_us: number, end_time_unix_us: number | null, reasons: string[]}} Alert
 * @typedef {{
 *   time_unix_us: number, aircraft: number, kind: string, process: string, lane: number | null, cause: string,
 *   frame: number | null
 * }} AircraftEvent
 * @typedef {{time_unix_ms: number, position: Position | null, output?: Record<string, number>} &
 *   Pick<AircraftDetail, "samples" | "setpoints" | "telemetry">} Point
 * @typedef {Record<string, string | number>} Query
 */

/** The last reply's version, and the fleet as of that. */
let knownFleet = { version: "", aircraft: /** @type {Aircraft[]} */ ([]) };

/** Asks only for the aircraft that have changed since the last call. @returns {Promise<Aircraft[]>} */
export async function fetchFleet() {
  const { version, aircraft: previous } = knownFleet;
  /** @type {{aircraft: Aircraft[], version?: string, data_ages_ms?: (number | null)[]}} */
  const reply = await sendRequest("GET", "aircraft", undefined, { Prefer: `changes=${version}` });
  const agesMs = reply.data_ages_ms;
  // A proxy may have removed the preference.
  if (!agesMs) return reply.aircraft;
  const changes = new Map(reply.aircraft.map((aircraft) => [aircraft.number, aircraft]));
  const rows = changes.size === agesMs.length ? reply.aircraft : previous.map((row) => changes.get(row.number) ?? row);
  const aircraft = rows.map((row, index) => ({ ...row, data_age_ms: agesMs[index] }));
  knownFleet = { version: reply.version ?? "", aircraft };
  return aircraft;
}

/** The ID is in the query, since browsers and proxies normalize a path. @param {string} id */
export function getCommandPath(id) {
  return `command?${new URLSearchParams({ id })}`;
}

/** @param {string} path @param {Query} query @param {Record<string, string>} [headers] */
function sendQuery(path, query, headers) {
  const entries = Object.entries(query).map(([name, value]) => [name, String(value)]);
  return sendRequest("GET", `${path}?${new URLSearchParams(entries)}`, undefined, headers);
}

/** A request that waited for a starting gateway would occupy a connection, and hide the commands that it already has.
 * @param {Query} query @returns {Promise<HistoryPage>} */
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
