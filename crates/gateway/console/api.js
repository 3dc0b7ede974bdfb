// The gateway's HTTP API. The types are the parts of /openapi.json that the console reads.

import { sendRequest } from "./connection.js";

/**
 * @typedef {{name: string, rights: "view" | "command" | "hazardous"}} Operator
 * @typedef {{min: number, max: number}} ValueRange
 * @typedef {{name: string, range: ValueRange | null}} Action
 * @typedef {{time_unix_ms: number, replicas: string[], actions: Action[]}} GatewayDescription
 * @typedef {{name: string, lane?: number | null, pid: number | null, health: string, active: boolean}} Process
 * @typedef {{
 *   number: number, mode: string, alert: "none" | "warning" | "critical", alert_reasons: string[],
 *   healthy_channel_count: number, safe_state_cause: string | null, missed_frame_count: number | null,
 *   data_age_ms: number | null, processes: Process[]
 * }} Aircraft
 * @typedef {{process: string, frames: string}} FrameStrip
 * @typedef {Aircraft & {
 *   recent_frames: FrameStrip[], samples: Record<string, number | null>, sample_age_ms: number | null,
 *   setpoints: Record<string, number> | null, setpoint_ranges: Record<string, ValueRange>
 * }} AircraftDetail
 * @typedef {{id: string, action: string, value?: number, issued_at_ms: number, ttl_ms: number}} CommandRequest
 * @typedef {{
 *   id: string, action: string, value: number | null, aircraft: number, state: string, reason: string | null,
 *   operator: string | null, first_bound_frame: number | null, bound_frame: number | null,
 *   executed_frame: number | null, cancel_requested: boolean, cancelled_by: string | null,
 *   stages: {state: string, time_unix_us: number}[]
 * }} Command
 * @typedef {Pick<Command, "state" | "reason"> & Partial<Command>} Outcome
 */

/** @param {string} id */
export function getCommandPath(id) {
  return `commands/${encodeURIComponent(id)}`;
}

/** @param {Record<string, string | number>} query @returns {Promise<{commands: Command[], next: number | null}>} */
export function searchHistory(query) {
  const entries = Object.entries(query).map(([name, value]) => [name, String(value)]);
  return sendRequest("GET", `commands?${new URLSearchParams(entries)}`);
}
