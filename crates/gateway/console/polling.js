// Repeats requests, and marks the page as stale while one of them fails (journal/console-updates.md).

import { getGatewayTimeMs, getMessage, getStatus, reloadPage, waitForDelay } from "./connection.js";
import { findElement, formatTime } from "./dom.js";

/**
 * @typedef {{periodMs: number, eventType?: string, sendRequests: () => Promise<void>}} Poll
 *   `sendRequests` is called every `periodMs`, and early after `notifyPolls(eventType)`.
 */

/** Bounds the load of one page on the gateway during a burst of events. */
const MIN_POLL_GAP_MS = 150;

/** @type {Set<{eventType?: string, error: string, endWait: (value: void) => void}>} */
const runningPolls = new Set();

/** @param {string} message empty while the gateway replies */
export function showConnectionError(message) {
  const banner = findElement("#connection-error", HTMLElement);
  if (banner.textContent !== message) banner.textContent = message;
  document.body.classList.toggle("stale", Boolean(message));
}

/** @param {string} eventType */
export function notifyPolls(eventType) {
  for (const poll of runningPolls) if (poll.eventType === eventType) poll.endWait();
}

/** @param {Poll} poll @param {AbortSignal} [signal] */
export async function pollUntilAborted({ periodMs, eventType, sendRequests }, signal) {
  const state = { eventType, error: "", endWait: () => {} };
  runningPolls.add(state);
  let staleText = "";
  while (!signal?.aborted) {
    // Created before the request, so that an event that arrives during it causes another.
    const eventArrival = new Promise((resolve) => (state.endWait = () => resolve(null)));
    try {
      await sendRequests();
      state.error = "";
      staleText = ` The data shown is from ${formatTime(getGatewayTimeMs()).slice(11)} UTC.`;
    } catch (error) {
      if (getStatus(error) === 401) return reloadPage();
      state.error = `Update failed: ${getMessage(error)}.${staleText}`;
    }
    showConnectionError([...runningPolls].find(({ error }) => error)?.error ?? "");
    await Promise.all([waitForDelay(MIN_POLL_GAP_MS), Promise.race([eventArrival, waitForDelay(periodMs)])]);
  }
  runningPolls.delete(state);
}
