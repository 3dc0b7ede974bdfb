// Signs the operator in, shows the view that the URL's fragment names, and keeps it up to date.

import { createAircraftView } from "./aircraft.js";
import { createAlertBar } from "./alerts.js";
import {
  getMessage,
  getStatus,
  getToken,
  refreshGateway,
  reloadPage,
  sendRequest,
  storeToken,
  waitForDelay,
  watchEvents,
} from "./connection.js";
import { closeConfirmation } from "./dialog.js";
import { createNotFoundPanel, findElement, ignoreMisdirectedClicks } from "./dom.js";
import { createEventView } from "./events.js";
import { createFleetView } from "./fleet.js";
import { createHistoryView } from "./history.js";
import { notifyPolls, pollUntilAborted, showConnectionError } from "./polling.js";
import { refreshRestarts } from "./processes.js";
import { getRoute } from "./route.js";
import { createSubmissionStore } from "./submissions.js";
import { createPastFlightView } from "./telemetry.js";

/**
 * @typedef {{operator: import("./api.js").Operator, store: import("./submissions.js").SubmissionStore,
 *   fleet: import("./api.js").Aircraft[] | null, fleetRequestTimeMs: number}} Session
 *   The state that outlives a view. The time is on the clock of `performance.now()`.
 * @typedef {{element: Element, poll?: import("./polling.js").Poll, renderSession?: () => void,
 *   renderAges?: () => unknown}} View
 *   `renderSession` is called after the session's fleet or submissions have changed, and `renderAges` on a timer,
 *   since data also ages while no reply arrives.
 */

const POLL_PERIOD_MS = 1000;
const AGE_PERIOD_MS = 200;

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
      const [operator] = await Promise.all([sendRequest("GET", "operator"), refreshGateway()]);
      return operator;
    } catch (error) {
      if (getStatus(error) === 401) {
        await promptForToken(getToken() ? `Rejected: ${getMessage(error)}.` : "This gateway requires a token.");
      } else {
        showConnectionError(`Cannot sign in: ${getMessage(error)}.`);
        await waitForDelay(POLL_PERIOD_MS);
      }
    }
  }
}

/** @returns {View} */
function createView() {
  const { path, parameters } = getRoute();
  const time = parameters.get("time")?.trim();
  const aircraftNumber = path.match(/^\/aircraft\/(\d{1,9})$/)?.[1];
  if (aircraftNumber && time) return createPastFlightView(Number(aircraftNumber), time);
  if (aircraftNumber) return createAircraftView(session, Number(aircraftNumber));
  if (path === "/commands") return createHistoryView(session);
  if (path === "/events") return createEventView();
  return path === "/" ? createFleetView(session) : { element: createNotFoundPanel(`There is no view ${path}.`) };
}

function showView() {
  // A confirmation must not outlive the view of the aircraft that it names.
  closeConfirmation();
  view = createView();
  view.renderSession?.();
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.getAttribute("href") === `#${getRoute().path}` ? "page" : null;
  }
  main.replaceChildren(view.element);
  main.focus({ preventScroll: true });
  scrollTo(0, 0);
  restartViewPoll();
}

function restartViewPoll() {
  viewController.abort();
  viewController = new AbortController();
  if (view.poll && !document.hidden) pollUntilAborted(view.poll, viewController.signal);
}

/** A browser opens six connections to a host, so the event streams of hidden tabs would block the visible one. */
function restartEventStream() {
  streamController.abort();
  streamController = new AbortController();
  if (!document.hidden) watchEvents(streamController.signal, handleEvent);
}

/** Renders once for all the changes of one animation frame. */
function scheduleRender() {
  cancelAnimationFrame(renderRequest);
  renderRequest = requestAnimationFrame(() => view.renderSession?.());
}

/** @param {string} type @param {any} data */
function handleEvent(type, data) {
  if (type === "command") session.store.handleCommand(data);
  notifyPolls(type);
}

async function refreshFleet() {
  const requestTimeMs = performance.now();
  /** @type {import("./api.js").Aircraft[]} */
  const fleet = (await sendRequest("GET", "aircraft")).aircraft;
  alertBar.showFleet(fleet);
  [session.fleet, session.fleetRequestTimeMs] = [fleet, requestTimeMs];
  scheduleRender();
}

let renderRequest = 0;
const main = findElement("main", HTMLElement);
const operator = await authenticateOperator();
const alertBar = createAlertBar(operator);
/** @type {Session} */
const session = {
  operator,
  store: createSubmissionStore(operator, scheduleRender),
  fleet: null,
  fleetRequestTimeMs: 0,
};
/** @type {View} */
let view;
let viewController = new AbortController();
let streamController = new AbortController();

findElement("#operator", HTMLElement).textContent = `${operator.name} · ${operator.rights} rights`;
const signOutButton = findElement("#sign-out", HTMLButtonElement);
signOutButton.hidden = !getToken();
signOutButton.onclick = () => {
  storeToken("");
  // A stalled gateway delays the reload.
  main.remove();
  reloadPage();
};
window.onhashchange = showView;
const renderAges = () => document.hidden || view.renderAges?.();
document.onvisibilitychange = () => {
  renderAges();
  restartViewPoll();
  restartEventStream();
};
ignoreMisdirectedClicks();
showView();
setInterval(renderAges, AGE_PERIOD_MS);
restartEventStream();
pollUntilAborted({ periodMs: POLL_PERIOD_MS, eventType: "aircraft", sendRequests: refreshFleet });
pollUntilAborted({ periodMs: POLL_PERIOD_MS, sendRequests: refreshRestarts });
pollUntilAborted({ periodMs: POLL_PERIOD_MS, sendRequests: refreshGateway });
pollUntilAborted({ periodMs: POLL_PERIOD_MS, sendRequests: session.store.refreshOutcomes });
