// The alert bar, which every view shows. The gateway keeps a critical aircraft's alert until an operator acknowledges
// it, also if the aircraft has recovered by then (journal/decisions/console-alerts.md).

import { getMessage, getStatus, sendRequest } from "./connection.js";
import {
  addButtonListener,
  createAircraftLink,
  createElement,
  findElement,
  formatNumbers,
  formatTime,
  getFlightUrl,
  updateChildren,
} from "./dom.js";
import { notifyPolls } from "./polling.js";

/** @typedef {import("./api.js").Alert} Alert */

/** A press within this time after one alert has displaced another was meant for the other. */
const REACTION_TIME_MS = 1000;

/** An aircraft that flies is less urgent than all of these. The most urgent is last. */
const URGENT_MODES = ["unreachable", "safe_state"];

/** An aircraft's alert gets a new time when it becomes worse. @param {Alert} alert */
function getAlertKey({ aircraft, time_unix_us }) {
  return `${aircraft}/${time_unix_us}`;
}

/** Those that have not ended come first, then the most urgent, then the oldest.
 * @param {Alert} first @param {Alert} second */
function compareAlerts(first, second) {
  return (
    Number(first.end_time_unix_us !== null) - Number(second.end_time_unix_us !== null) ||
    URGENT_MODES.indexOf(second.mode) - URGENT_MODES.indexOf(first.mode) ||
    first.time_unix_us - second.time_unix_us
  );
}

/** Describes the aircraft that need attention although they have no open alert. @param {import("./api.js").Aircraft[]} fleet */
function describeOtherAircraft(fleet) {
  const others = fleet.filter(({ unacknowledged_alert }) => unacknowledged_alert?.end_time_unix_us !== null);
  others.sort((first, second) => URGENT_MODES.indexOf(second.mode) - URGENT_MODES.indexOf(first.mode));
  const groups = {
    "Still critical": others.filter(({ alert }) => alert === "critical"),
    "No status since the gateway's start": others.filter(({ mode }) => mode === "connecting"),
  };
  return Object.entries(groups)
    .flatMap(([text, group]) =>
      group.length ? `${text}: aircraft ${formatNumbers(group.map(({ number }) => number))}` : [],
    )
    .join(". ");
}

/** @param {Alert} alert @param {boolean} disabled */
function createAlertItem(alert, disabled) {
  const { aircraft, time_unix_us, end_time_unix_us, reasons } = alert;
  const timeMs = time_unix_us / 1000;
  const timeLink = createElement("a", { href: getFlightUrl(aircraft, timeMs) }, `${formatTime(timeMs).slice(11)} UTC`);
  const text = `${end_time_unix_us === null ? "" : ", now ended"}: ${reasons.join("; ")}`;
  const attributes = {
    name: "acknowledge",
    value: getAlertKey(alert),
    disabled,
    "aria-label": `Acknowledge aircraft ${aircraft}`,
  };
  return createElement(
    "li",
    { "data-key": getAlertKey(alert) },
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
  /** By aircraft, in the order in which they appeared, so that the expanded list keeps its rows' positions.
   * @type {Map<number, Alert>} */
  const alerts = new Map();
  /** @type {import("./api.js").Aircraft[]} */
  let fleet = [];
  let [isExpanded, errorText] = [false, ""];
  /** Each row's alert, and when it took that position from another. @type {{alert: Alert, displacementTimeMs: number}[]} */
  let rows = [];
  /** The keys of the alerts that this operator has acknowledged, whose disappearance is no surprise. @type {Set<string>} */
  let acknowledgedKeys = new Set();

  /** @param {Alert} alert @param {number} index */
  function createRow(alert, index) {
    const previous = rows.at(index);
    if (previous && getAlertKey(previous.alert) === getAlertKey(alert)) return { ...previous, alert };
    const isExpected = previous
      ? acknowledgedKeys.has(getAlertKey(previous.alert)) && previous.alert.aircraft !== alert.aircraft
      : !rows.length;
    return { alert, displacementTimeMs: isExpected ? -Infinity : performance.now() };
  }

  function renderAlerts() {
    isExpanded &&= alerts.size > 1;
    rows = (isExpanded ? [...alerts.values()] : [...alerts.values()].sort(compareAlerts).slice(0, 1)).map(createRow);
    const otherText = describeOtherAircraft(fleet);
    const note = alerts.size ? errorText : otherText || "No critical alert";
    const items = rows.map(({ alert }) => createAlertItem(alert, disabled));
    if (note) items.push(createElement("li", {}, createElement("p", {}, note)));
    const expandAttributes = { name: "expand", hidden: alerts.size < 2, "aria-expanded": String(isExpanded) };
    updateChildren(bar, [
      createElement("ul", { "aria-live": "assertive" }, ...items),
      createElement("p", { class: "others" }, alerts.size ? otherText : ""),
      createElement("button", expandAttributes, `${alerts.size} alerts`),
      createElement("button", { name: "acknowledge-all", hidden: !isExpanded, disabled }, "Acknowledge all"),
    ]);
    const isCritical = fleet.some(({ alert }) => alert === "critical");
    bar.className = alerts.size ? "unacknowledged" : isCritical ? "critical" : otherText && "warning";
    document.title = alerts.size ? `(${alerts.size}) Gerrow` : "Gerrow";
  }

  /** Sends one request at a time, so that hundreds leave the other connections to commands. @param {typeof rows} pressed */
  async function acknowledgeAlerts(pressed) {
    const seen = pressed.filter(({ displacementTimeMs }) => performance.now() - displacementTimeMs >= REACTION_TIME_MS);
    errorText = seen.length < pressed.length ? "An alert had just changed, and was not acknowledged." : "";
    acknowledgedKeys = new Set(seen.map(({ alert }) => getAlertKey(alert)));
    renderAlerts();
    for (const { alert } of seen) {
      try {
        await sendRequest("POST", `aircraft/${alert.aircraft}/alerts/${alert.time_unix_us}/acknowledgement`);
      } catch (error) {
        // With 404 a later alert has replaced this one, and stays.
        if (getStatus(error) === 404) continue;
        errorText = `The acknowledgement is not confirmed: ${getMessage(error)}.`;
        acknowledgedKeys.clear();
        return renderAlerts();
      }
      notifyPolls("aircraft");
    }
  }

  addButtonListener(bar, "acknowledge", (key) =>
    acknowledgeAlerts(rows.filter(({ alert }) => getAlertKey(alert) === key)),
  );
  addButtonListener(bar, "acknowledge-all", () => acknowledgeAlerts(rows));
  addButtonListener(bar, "expand", () => {
    [isExpanded, rows] = [!isExpanded, []];
    renderAlerts();
  });

  return {
    /** @param {import("./api.js").Aircraft[]} newFleet */
    showFleet(newFleet) {
      fleet = newFleet;
      const current = fleet.flatMap(({ unacknowledged_alert }) => unacknowledged_alert ?? []).sort(compareAlerts);
      const numbers = new Set(current.map(({ aircraft }) => aircraft));
      for (const number of alerts.keys()) if (!numbers.has(number)) alerts.delete(number);
      for (const alert of current) alerts.set(alert.aircraft, alert);
      if (!alerts.size) errorText = "";
      renderAlerts();
    },
  };
}
