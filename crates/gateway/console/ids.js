// The console's command IDs: `ID_PREFIX` + `console-TAB-COUNTER-NONCE`.
//
// The gateway refuses a new command whose counter is below one that it has accepted for the same aircraft and tab. So the
// operator's order holds however long a request is delayed (journal/decisions/console-order.md).

import { getIdPrefix } from "./connection.js";

/** @param {number} value */
function formatWord(value) {
  return (value >>> 0).toString(16).padStart(8, "0");
}

/** `crypto.randomUUID` is missing from pages that are served over plain HTTP beyond loopback. */
export function generateNonce() {
  return formatWord(crypto.getRandomValues(new Uint32Array(1))[0]);
}

/** @param {number} aircraft @param {string} tab @param {number} counter @param {string} nonce */
export function formatId(aircraft, tab, counter, nonce) {
  return `${getIdPrefix(aircraft)}console-${tab}-${counter}-${nonce}`;
}

/** A stored ID from an earlier release has no tab, and the counter 0. @param {string} id */
export function parseId(id) {
  const [, tab = "", counter = 0] = id.match(/console-(\w+)-(\d+)-\w+$/) ?? [];
  return { tab, counter: Number(counter) };
}

/** Every copy of a tab derives the same ID, so their retries make one command between them. @param {string} id */
export function deriveSuccessorId(id) {
  return id.replace(/\w+$/, (nonce) => formatWord(parseInt(nonce, 16) + 1));
}

/** The gateway refuses any other ID that its journal lacks. @param {number} aircraft @param {string} id */
export function hasCurrentPrefix(aircraft, id) {
  return id.startsWith(getIdPrefix(aircraft));
}
