// The alert bar, which every view shows. The gateway keeps a critical aircraft's alert until an operator acknowledges
// it, also if the aircraft has recovered by then (journal/console-alerts.md).

import { getMessage, getStatus, sendRequest } from "./connection.js";
import {
  addButtonListener,
  createAircraftLink,
  createElement,
  findElement,
  formatTime,
  getFlightUrl,
  updateChildren,
} from "./dom.js";
import { notifyPolls } from "./polling.js";

/** @typedef {import("./api.js").Alert} Alert */

/** A press within this time after one alert has displaced another was meant for the other. */
const REACTION_TIME_MS = 1000;

/** @param {Alert} alert @param {boolean} disabled */
function createAlertItem({ aircraft, time_unix_us, end_time_unix_us, reasons }, disabled) {
  const timeMs = time_unix_us / 1000;
  const timeLink = createElement("a", { href: getFlightUrl(aircraft, timeMs) }, `${formatTime(timeMs).slice(11)} UTC`);
  const text = `${end_time_unix_us === null ? "" : ", now ended"}: ${reasons.join("; ")}`;
  const attributes = {
    name: "acknowledge",
    value: aircraft,
    disabled,
    "aria-label": `Acknowledge aircraft ${aircraft}`,
  };
  return createElement(
    "li",
    { "data-key": aircraft },
    createElement("p", { title: reasons.join("; ") }, createAircraftLink(aircraft), " at ", timeLink, text),
    createElement("button", attributes, "Acknowledge"),
  );
}

/** @param {import("./api.js").Operator} operator */
export function createAlertBar(operator) {
  // A copy has none of the previous operator's listeners.
  const previousBar = findElement("#alerts", HTMLElement);
  previousBar.replaceWith(previousBar.cloneNode(true));
  const bar = findElement("#alerts", HTMLElement);
  const disabled = operator.rights === "view";
  /** In the order in which they appeared, so that none takes the position of a button that is about to be pressed.
   * @type {Map<number, Alert>} */
  const alerts = new Map();
  /** @type {number[]} */
  let criticalNumbers = [];
  let [isExpanded, errorText] = [false, ""];
  /** The aircraft whose alert the collapsed bar shows, and when it displaced one that is still unacknowledged. */
  let [shownNumber, displacementTimeMs] = [NaN, -Infinity];

  /** Returns the oldest alert that has not ended, or else the oldest. */
  function selectAlert() {
    const all = [...alerts.values()];
    const selected = all.find(({ end_time_unix_us }) => end_time_unix_us === null) ?? all.at(0);
    if (alerts.has(shownNumber) && selected?.aircraft !== shownNumber) displacementTimeMs = performance.now();
    shownNumber = selected?.aircraft ?? NaN;
    return selected ? [selected] : [];
  }

  function renderAlerts() {
    isExpanded &&= alerts.size > 1;
    const idleText = criticalNumbers.length
      ? `Still critical: aircraft ${criticalNumbers.join(", ")}`
      : "No critical alert";
    const note = alerts.size ? errorText : idleText;
    const items = (isExpanded ? [...alerts.values()] : selectAlert()).map((alert) => createAlertItem(alert, disabled));
    if (note) items.push(createElement("li", {}, createElement("p", {}, note)));
    const expandAttributes = { name: "expand", hidden: alerts.size < 2, "aria-expanded": String(isExpanded) };
    updateChildren(bar, [
      createElement("ul", { "aria-live": "assertive" }, ...items),
      createElement("button", expandAttributes, `${alerts.size} alerts`),
      createElement("button", { name: "acknowledge-all", hidden: !isExpanded, disabled }, "Acknowledge all"),
    ]);
    bar.className = alerts.size ? "unacknowledged" : criticalNumbers.length ? "critical" : "";
    document.title = alerts.size ? `(${alerts.size}) Gerrow` : "Gerrow";
  }

  /** Sends one request at a time, so that hundreds leave the other connections to commands. @param {Alert[]} shown */
  async function acknowledgeAlerts(shown) {
    errorText = "";
    for (const { aircraft, time_unix_us } of shown) {
      await sendRequest("POST", `aircraft/${aircraft}/alerts/${time_unix_us}/acknowledgement`).catch((error) => {
        // With 404 a later alert has replaced this one, and stays.
        if (getStatus(error) !== 404) errorText = `The acknowledgement is not confirmed: ${getMessage(error)}.`;
      });
      notifyPolls("aircraft");
      if (errorText) return renderAlerts();
    }
  }

  addButtonListener(bar, "acknowledge", (number) => {
    if (!isExpanded && performance.now() - displacementTimeMs < REACTION_TIME_MS) return;
    acknowledgeAlerts([...alerts.values()].filter(({ aircraft }) => aircraft === Number(number)));
  });
  addButtonListener(bar, "acknowledge-all", () => acknowledgeAlerts([...alerts.values()]));
  addButtonListener(bar, "expand", () => {
    isExpanded = !isExpanded;
    renderAlerts();
  });

  return {
    /** @param {import("./api.js").Aircraft[]} fleet */
    showFleet(fleet) {
      const current = fleet.flatMap(({ unacknowledged_alert }) => unacknowledged_alert ?? []);
      current.sort((first, second) => first.time_unix_us - second.time_unix_us);
      const numbers = new Set(current.map(({ aircraft }) => aircraft));
      for (const number of alerts.keys()) if (!numbers.has(number)) alerts.delete(number);
      for (const alert of current) alerts.set(alert.aircraft, alert);
      criticalNumbers = fleet.filter(({ alert }) => alert === "critical").map(({ number }) => number);
      if (!alerts.size) errorText = "";
      renderAlerts();
    },
  };
}
