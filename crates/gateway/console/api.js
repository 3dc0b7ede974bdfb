// The gateway's HTTP API. The types are the parts of /openapi.json that the console reads.

/**
 * @typedef {{name: string, rights: "view" | "command" | "hazardous"}} Operator
 * @typedef {{name: string, pid: number | null, health: string, active: boolean, age_ms: number | null}} Process
 * @typedef {{
 *   number: number, mode: string, alert: "none" | "warning" | "critical", alert_reasons: string[],
 *   healthy_channel_count: number, safe_state_cause: string | null, missed_frame_count: number,
 *   data_age_ms: number | null, processes: Process[]
 * }} Aircraft
 * @typedef {{process: string, frames: string, age_ms: number | null}} FrameStrip
 * @typedef {Aircraft & {
 *   recent_frames: FrameStrip[], applied_frame: number | null, samples: Record<string, number | null>,
 *   setpoints: Record<string, number> | null
 * }} AircraftDetail
 * @typedef {{id: string, action: string, value?: number | null}} CommandRequest
 * @typedef {CommandRequest & {
 *   aircraft: number, state: string, reason: string | null, operator: string | null, executed_frame: number | null,
 *   cancel_requested: boolean, cancelled_by: string | null, stages: {state: string, time_unix_us: number}[]
 * }} Command
 */

const REQUEST_TIMEOUT_MS = 3000;
const RECONNECT_DELAY_MS = 1000;
const TOKEN_KEY = "gerrow-token";

/** `status` is 0 if no reply arrived. */
export class RequestError extends Error {
  /** @param {number} status @param {string} message */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** @param {unknown} error */
export function getStatus(error) {
  return error instanceof RequestError ? error.status : 0;
}

/** @param {unknown} error */
export function getMessage(error) {
  return error instanceof Error ? error.message : String(error);
}

export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY) ?? "";
}

/** @param {string} token */
export function storeToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

/** @returns {Record<string, string>} */
function createHeaders() {
  return getToken() ? { Authorization: `Bearer ${getToken()}` } : {};
}

/** @param {string} method @param {string} path relative to `/v1/` @param {object} [body] @returns {Promise<any>} */
export async function sendRequest(method, path, body) {
  let response, reply;
  try {
    response = await fetch(`v1/${path}`, {
      method,
      headers: { ...createHeaders(), "Content-Type": "application/json" },
      body: body && JSON.stringify(body),
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    reply = await response.json();
  } catch {
    throw new RequestError(0, "no reply from the gateway");
  }
  if (!response.ok) throw new RequestError(response.status, reply.error);
  return reply;
}

/** @param {string} id */
export function getCommandPath(id) {
  return `commands/${encodeURIComponent(id)}`;
}

/**
 * Calls `handleEvent` with the type of each server-sent event, and reconnects until `signal` aborts.
 * `EventSource` is not used because it cannot send the Authorization header.
 * @param {AbortSignal} signal @param {(type: string) => void} handleEvent
 */
export async function watchEvents(signal, handleEvent) {
  while (!signal.aborted) {
    try {
      const response = await fetch("v1/events", { headers: createHeaders(), signal });
      const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
      let partialLine = "";
      for (let chunk = await reader?.read(); chunk?.value !== undefined; chunk = await reader?.read()) {
        const lines = (partialLine + chunk.value).split("\n");
        partialLine = lines.pop() ?? "";
        for (const line of lines) if (line.startsWith("event:")) handleEvent(line.slice("event:".length).trim());
      }
    } catch {
      // Views also poll, and a failed poll reports the outage.
    }
    await new Promise((resolve) => setTimeout(resolve, RECONNECT_DELAY_MS));
  }
}
