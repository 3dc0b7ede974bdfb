// Signs the operator in, shows the view that the URL's fragment names, and keeps it up to date.

import { storeDictionary } from "./actions.js";
import { createAircraftView } from "./aircraft.js";
import { createAlertBar } from "./alerts.js";
import { fetchFleet } from "./api.js";
import {
  getMessage,
  getStatus,
  getToken,
  listUnreachableGateways,
  refreshGateway,
  sendRequest,
  storeToken,
  waitForDelay,
  watchEvents,
} from "./connection.js";
import { closeConfirmation } from "./dialog.js";
import {
  createElement,
  createNotFoundPanel,
  createPanel,
  findElement,
  ignoreMisdirectedClicks,
  setTailNumbers,
} from "./dom.js";
import { createEventView } from "./events.js";
import { createFleetView } from "./fleet.js";
import { createHistoryView } from "./history.js";
import { TOKEN_REJECTED_EVENT, notifyPolls, pollUntilAborted, showConnectionError } from "./polling.js";
import { refreshRestarts } from "./processes.js";
import { getRoute } from "./route.js";
import { storeFields } from "./signals.js";
import { createSubmissionStore } from "./submissions.js";
import { createPastFlightView } from "./telemetry.js";

/**
 * @typedef {{operator: import("./api.js").Operator, store: import("./submissions.js").SubmissionStore,
 *   fleet: import("./api.js").Aircraft[] | null, fleetRequestTimeMs: number, selection: Set<number>}} Session
 *   The state that outlives a view. The time is on the clock of `performance.now()`. The selected aircraft are not in
 *   the URL, so that no link can choose a command's targets.
 * @typedef {{element: Element, poll?: import("./polling.js").Poll, renderSession?: () => void,
 *   renderAges?: () => unknown, close?: () => void}} View
 *   `renderSession` is called after the session's fleet or submissions have changed, and `renderAges` on a timer,
 *   since data also ages while no reply arrives.
 */

const POLL_PERIOD_MS = 1000;
const AGE_PERIOD_MS = 200;
const RENDER_PAUSE_FACTOR = 4;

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
      const [operator, dictionary] = await Promise.all([
        sendRequest("GET", "operator"),
        sendRequest("GET", "dictionary"),
        refreshGateway(),
      ]);
      storeDictionary(dictionary);
      storeFields(dictionary);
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
  if (path === "/map") return loadMapView();
  if (path === "/commands") return createHistoryView(session);
  if (path === "/events") return createEventView();
  return path === "/" ? createFleetView(session) : { element: createNotFoundPanel(`There is no view ${path}.`) };
}

/** Returns a placeholder. Only this view loads the map's library and data. @returns {View} */
function loadMapView() {
  const placeholder = { element: createElement("div", { class: "muted" }, "Loading the map…") };
  import("./map.js")
    .then(({ createMapView }) => createMapView(session))
    .then((mapView) =>
      view === placeholder && !sessionController.signal.aborted ? replaceView(mapView) : mapView.close?.(),
    )
    .catch((error) =>
      placeholder.element.replaceChildren(createPanel("Cannot load the map", `${getMessage(error)}. Reload the page.`)),
    );
  return placeholder;
}

function showView() {
  if (!sessionController.signal.aborted) replaceView(createView());
}

/** @param {View} newView */
function replaceView(newView) {
  // A confirmation must not outlive the view of the aircraft that it names.
  closeConfirmation();
  view.close?.();
  view = newView;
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
  if (view.poll && !document.hidden && !sessionController.signal.aborted)
    pollUntilAborted(view.poll, viewController.signal);
}

/** A browser opens six connections to a host, and six event streams would block every command. So only the window that
 * was last shown or focused has one, and the others rely on their polls. */
function restartEventStream() {
  streamController.abort();
  streamController = new AbortController();
  if (document.hidden || sessionController.signal.aborted) return;
  streamStartMs = Date.now();
  streamChannel.postMessage(streamStartMs);
  watchEvents(streamController.signal, handleEvent);
}

/** Renders once for all the changes of one animation frame. A long rendering is followed by a longer pause, since
 * commands leave the tab only in between. */
function scheduleRender() {
  if (isRenderScheduled) return;
  isRenderScheduled = true;
  const render = () => {
    const startMs = performance.now();
    isRenderScheduled = false;
    // The browser's layout precedes the next task.
    setTimeout(() => {
      const endMs = performance.now();
      nextRenderMs = endMs + Math.min(RENDER_PAUSE_FACTOR * (endMs - startMs), POLL_PERIOD_MS);
    });
    view.renderSession?.();
  };
  setTimeout(() => setTimeout(() => requestAnimationFrame(render), nextRenderMs - performance.now()));
}

/** @param {string} type @param {any} data */
function handleEvent(type, data) {
  if (type === "command") session.store.handleCommand(data);
  notifyPolls(type);
}

/** @param {{showFleet: (fleet: import("./api.js").Aircraft[]) => void}} alertBar */
async function refreshFleet(alertBar) {
  const requestTimeMs = performance.now();
  const fleet = await fetchFleet();
  setTailNumbers(fleet);
  alertBar.showFleet(fleet);
  [session.fleet, session.fleetRequestTimeMs] = [fleet, requestTimeMs];
  scheduleRender();
}

async function refreshGateways() {
  await refreshGateway();
  const messages = listUnreachableGateways().map(
    ({ index, hosts }) =>
      `Gateway ${index} on ${hosts.join(", ")} is unreachable: its aircraft, alerts, commands and events are not shown.`,
  );
  const banner = findElement("#unreachable-gateways", HTMLElement);
  if (banner.textContent !== messages.join(" ")) banner.textContent = messages.join(" ");
}

/** Shows the views until the operator signs out or the token is rejected. The page is not loaded again for that: the
 * replica that served it may be down, and another's origin lacks this tab's commands.
 * @param {import("./api.js").Operator} operator */
async function runSession(operator) {
  sessionController = new AbortController();
  const { signal } = sessionController;
  const alertBar = createAlertBar(operator);
  session = {
    operator,
    store: createSubmissionStore(operator, scheduleRender, signal),
    fleet: null,
    fleetRequestTimeMs: 0,
    selection: new Set(),
  };
  operatorLabel.textContent = `${operator.name} · ${operator.rights} rights`;
  signOutButton.hidden = !getToken();
  showView();
  restartEventStream();
  pollUntilAborted(
    { periodMs: POLL_PERIOD_MS, eventType: "aircraft", sendRequests: () => refreshFleet(alertBar) },
    signal,
  );
  for (const sendRequests of [refreshRestarts, refreshGateways, session.store.refreshOutcomes]) {
    pollUntilAborted({ periodMs: POLL_PERIOD_MS, sendRequests }, signal);
  }
  await new Promise((resolve) => (signal.onabort = resolve));
  closeConfirmation();
  for (const controller of [viewController, streamController]) controller.abort();
  for (const element of [main, operatorLabel, findElement("#alerts", HTMLElement)]) element.replaceChildren();
  signOutButton.hidden = true;
}

function renderAges() {
  if (!document.hidden && !sessionController.signal.aborted) view.renderAges?.();
}

const main = findElement("main", HTMLElement);
const operatorLabel = findElement("#operator", HTMLElement);
const signOutButton = findElement("#sign-out", HTMLButtonElement);
const streamChannel = new BroadcastChannel("gerrow-event-stream");
/** @type {Session} */
let session;
/** @type {View} */
let view = { element: main };
let sessionController = new AbortController();
let viewController = new AbortController();
let streamController = new AbortController();
let [isRenderScheduled, nextRenderMs, streamStartMs] = [false, 0, 0];

sessionController.abort();
signOutButton.onclick = () => {
  storeToken("");
  sessionController.abort();
};
addEventListener(TOKEN_REJECTED_EVENT, () => sessionController.abort());
streamChannel.onmessage = (/** @type {MessageEvent<number>} */ { data }) =>
  data >= streamStartMs && streamController.abort();
window.onfocus = () => streamController.signal.aborted && restartEventStream();
window.onhashchange = showView;
document.onvisibilitychange = () => {
  renderAges();
  restartViewPoll();
  restartEventStream();
};
ignoreMisdirectedClicks();
setInterval(renderAges, AGE_PERIOD_MS);
for (;;) await runSession(await authenticateOperator());
