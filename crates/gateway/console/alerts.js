// The alert bar, which every view shows. A critical aircraft stays in it until the operator acknowledges it, also if
// the aircraft has recovered by then (journal/console-alerts.md).

import { getGatewayTimeMs } from "./connection.js";
import {
  addButtonListener,
  createAircraftLink,
  createElement,
  findElement,
  formatTime,
  updateChildren,
} from "./dom.js";
import { openStoredValue } from "./storage.js";

/**
 * @typedef {{aircraft: number, timeMs: number, mode: string, reasons: string[], isActive: boolean,
 *   isAcknowledged: boolean}} Alert
 */

/** @param {Alert} alert */
function createAlertItem({ aircraft, timeMs, reasons, isActive }) {
  const text = `${formatTime(timeMs).slice(11)} UTC${isActive ? "" : ", now ended"}: ${reasons.join("; ")}`;
  const attributes = { name: "acknowledge", value: aircraft, "aria-label": `Acknowledge aircraft ${aircraft}` };
  return createElement(
    "li",
    { "data-key": aircraft },
    createElement("p", { title: text }, createAircraftLink(aircraft), ` at ${text}`),
    createElement("button", attributes, "Acknowledge"),
  );
}

/** @param {import("./api.js").Operator} operator */
export function createAlertBar(operator) {
  const bar = findElement("#alerts", HTMLElement);
  const storage = openStoredValue(operator, "alerts", /** @type {Alert[]} */ ([]));
  /** Oldest first, so that a new alert never takes the position of a button that is about to be pressed. */
  const alerts = new Map(storage.loadValue().map((alert) => [alert.aircraft, alert]));
  let isExpanded = false;

  function renderAlerts() {
    for (const alert of alerts.values()) if (alert.isAcknowledged && !alert.isActive) alerts.delete(alert.aircraft);
    storage.storeValue([...alerts.values()]);
    const pending = [...alerts.values()].filter(({ isAcknowledged }) => !isAcknowledged);
    isExpanded &&= pending.length > 1;
    const idleText = alerts.size ? `Still critical: aircraft ${[...alerts.keys()].join(", ")}` : "No critical alert";
    const items = pending.slice(0, isExpanded ? undefined : 1).map(createAlertItem);
    if (!pending.length) items.push(createElement("li", {}, createElement("p", {}, idleText)));
    const expandAttributes = { name: "expand", hidden: pending.length < 2, "aria-expanded": String(isExpanded) };
    updateChildren(bar, [
      createElement("ul", { "aria-live": "assertive" }, ...items),
      createElement("button", expandAttributes, `${pending.length} alerts`),
      createElement("button", { name: "acknowledge-all", hidden: !isExpanded }, "Acknowledge all"),
    ]);
    bar.className = pending.length ? "unacknowledged" : alerts.size ? "critical" : "";
    document.title = pending.length ? `(${pending.length}) Gerrow` : "Gerrow";
  }

  /** @param {import("./api.js").Aircraft} aircraft @returns {boolean} whether its alert changed */
  function updateAlert({ number, alert: level, mode, alert_reasons: reasons }) {
    const alert = alerts.get(number);
    if (level !== "critical") {
      if (!alert?.isActive) return false;
      alert.isActive = false;
      return true;
    }
    if (alert?.isActive && alert.mode === mode && alert.reasons.length >= reasons.length) return false;
    if (alert?.isAcknowledged) alerts.delete(number);
    const timeMs = getGatewayTimeMs();
    alerts.set(number, { aircraft: number, timeMs, mode, reasons, isActive: true, isAcknowledged: false });
    return true;
  }

  addButtonListener(bar, "acknowledge", (number) => {
    const alert = alerts.get(Number(number));
    if (alert) alert.isAcknowledged = true;
  });
  addButtonListener(bar, "acknowledge-all", () => alerts.forEach((alert) => (alert.isAcknowledged = true)));
  addButtonListener(bar, "expand", () => (isExpanded = !isExpanded));
  bar.addEventListener("click", renderAlerts);

  return {
    /** @param {import("./api.js").Aircraft[]} aircraft */
    handleAircraft(aircraft) {
      if (aircraft.filter(updateAlert).length || !bar.hasChildNodes()) renderAlerts();
    },
  };
}
