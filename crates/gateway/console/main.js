// Signs the operator in, shows the view that the URL's fragment names, and keeps it up to date.

import { createAircraftView } from "./aircraft.js";
import { getMessage, getStatus, getToken, sendRequest, storeToken, watchEvents } from "./api.js";
import { findElement } from "./dom.js";
import { createFleetView } from "./fleet.js";
import { createHistoryView } from "./history.js";

/** Bounds the load of one page on the gateway during a burst of events. */
const MIN_REFRESH_GAP_MS = 150;
const SIGN_IN_RETRY_MS = 1000;

const main = findElement("main", HTMLElement);
const connectionError = findElement("#connection-error", HTMLElement);
const signOutButton = findElement("#sign-out", HTMLButtonElement);
let viewController = new AbortController();

/** @param {number} delayMs */
function waitForDelay(delayMs) {
  return new Promise((resolve) => setTimeout(resolve, delayMs));
}

/** @param {string} message empty while the gateway replies */
function showConnectionError(message) {
  connectionError.hidden = !message;
  connectionError.textContent = message;
  main.classList.toggle("stale", Boolean(message));
}

/** @param {string} reason */
async function promptForToken(reason) {
  const dialog = findElement("#token-dialog", HTMLDialogElement);
  const input = findElement("#token", HTMLInputElement);
  findElement("#token-error", HTMLElement).textContent = reason;
  dialog.showModal();
  await new Promise((resolve) => (dialog.onclose = resolve));
  storeToken(input.validity.valid ? input.value.trim() : "");
  input.value = "";
}

/** @returns {Promise<import("./api.js").Operator>} */
async function authenticateOperator() {
  for (;;) {
    try {
      return await sendRequest("GET", "operator");
    } catch (error) {
      if (getStatus(error) === 401) {
        await promptForToken(getToken() ? `Rejected: ${getMessage(error)}.` : "This gateway requires a token.");
      } else {
        showConnectionError(`Cannot sign in: ${getMessage(error)}.`);
        await waitForDelay(SIGN_IN_RETRY_MS);
      }
    }
  }
}

/** @param {import("./dom.js").View} view @param {AbortSignal} signal */
async function refreshUntilAborted(view, signal) {
  let endWait = () => {};
  watchEvents(signal, (type) => view.eventTypes.includes(type) && endWait());
  let staleText = "";
  while (!signal.aborted) {
    // Created before the request, so that an event that arrives during it causes another.
    const eventArrival = new Promise((resolve) => (endWait = () => resolve(null)));
    let message = "";
    try {
      await view.refresh();
      staleText = ` The data below is from ${new Date().toISOString().slice(11, 19)} UTC.`;
    } catch (error) {
      if (getStatus(error) === 401) location.reload();
      message = `Update failed: ${getMessage(error)}.${staleText}`;
    }
    if (!signal.aborted) showConnectionError(message);
    await Promise.all([
      waitForDelay(MIN_REFRESH_GAP_MS),
      Promise.race([eventArrival, waitForDelay(view.refreshPeriodMs)]),
    ]);
  }
}

/** @param {import("./api.js").Operator} operator */
function showView(operator) {
  const aircraftNumber = location.hash.match(/^#\/aircraft\/(\d+)$/)?.[1];
  const isHistory = location.hash === "#/commands";
  let view;
  if (aircraftNumber) view = createAircraftView(Number(aircraftNumber), operator);
  else view = isHistory ? createHistoryView(operator) : createFleetView();

  // A confirmation must not outlive the view of the aircraft that it names.
  findElement("#hazard-dialog", HTMLDialogElement).close();
  document
    .querySelectorAll("nav a")
    .forEach((link, index) => link.classList.toggle("current", isHistory === index > 0));
  main.replaceChildren(view.element);
  const resumeRefresh = () => {
    viewController.abort();
    viewController = new AbortController();
    // A browser opens six connections to a host, so event streams of hidden tabs would block the visible one.
    if (document.hidden) main.classList.add("stale");
    else refreshUntilAborted(view, viewController.signal);
  };
  document.onvisibilitychange = resumeRefresh;
  resumeRefresh();
}

const operator = await authenticateOperator();
findElement("#operator", HTMLElement).textContent = `${operator.name} · ${operator.rights} rights`;
signOutButton.hidden = !getToken();
signOutButton.onclick = () => {
  storeToken("");
  location.reload();
};
window.onhashchange = () => showView(operator);
showView(operator);
