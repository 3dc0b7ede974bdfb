// Repeats requests, and marks the page as stale while one of them fails (journal/decisions/console-updates.md).

import { getGatewayTimeMs, getMessage, getStatus, waitForDelay } from "./connection.js";
import { findElement, formatTime } from "./dom.js";

/**
 * @typedef {{periodMs: number, eventType?: string, sendRequests: () => Promise<void>}} Poll
 *   `sendRequests` is called every `periodMs`, and early after `notifyPolls(eventType)`.
 */

/** The window gets this event when the gateway rejects the token of a poll. */
export const TOKEN_REJECTED_EVENT = "tokenrejected";

/** Bounds the load of one page on the gateway during a burst of events. */
const MIN_POLL_GAP_MS = 150;

/** @type {Set<{poll: Poll, error: string, endWait: (value: void) => void}>} */
const runningPolls = new Set();
/** The gateway's time at each poll's last success. It outlives the poll's pause in a hidden tab.
 * @type {WeakMap<Poll, number>} */
const updateTimesMs = new WeakMap();

/** @param {string} message empty while the gateway replies */
export function showConnectionError(message) {
  const banner = findElement("#connection-error", HTMLElement);
  if (banner.textContent !== message) banner.textContent = message;
  document.body.classList.toggle("stale", Boolean(message));
}

/** @param {string} eventType */
export function notifyPolls(eventType) {
  for (const { poll, endWait } of runningPolls) if (poll.eventType === eventType) endWait();
}

/** Dates the page by its oldest part. */
function showPollErrors() {
  const error = [...runningPolls].find(({ error }) => error)?.error;
  const timesMs = [...runningPolls].flatMap(({ poll }) => updateTimesMs.get(poll) ?? []);
  const staleText = timesMs.length ? ` The data shown is from ${formatTime(Math.min(...timesMs)).slice(11)} UTC.` : "";
  showConnectionError(error ? error + staleText : "");
}

/** @param {Poll} poll @param {AbortSignal} [signal] */
export async function pollUntilAborted(poll, signal) {
  const { periodMs, sendRequests } = poll;
  const state = { poll, error: "", endWait: () => {} };
  runningPolls.add(state);
  showPollErrors();
  while (!signal?.aborted) {
    // Created before the request, so that an event that arrives during it causes another.
    const eventArrival = new Promise((resolve) => (state.endWait = () => resolve(null)));
    try {
      await sendRequests();
      state.error = "";
      updateTimesMs.set(poll, getGatewayTimeMs());
    } catch (error) {
      if (getStatus(error) === 401 && !signal?.aborted) dispatchEvent(new Event(TOKEN_REJECTED_EVENT));
      state.error = `Update failed: ${getMessage(error)}.`;
    }
    if (!signal?.aborted) showPollErrors();
    await Promise.all([waitForDelay(MIN_POLL_GAP_MS), Promise.race([eventArrival, waitForDelay(periodMs)])]);
  }
  runningPolls.delete(state);
}
