// The fleet view: one row for each aircraft, the worst first, and one setpoint for the selected ones.

import { getAction, isHazard } from "./actions.js";
import { addButtonListener, createAircraftLink, createBadge, createElement, formatAge, updateChildren } from "./dom.js";
import { generateNonce } from "./ids.js";
import { InputError } from "./input.js";
import { createOutcomeList, needsAttention } from "./outcomes.js";
import { MAX_READING_AGE_MS } from "./plot.js";
import { PROCESS_GROUPS, createProcessChips, describeAlert, listRecentRestarts } from "./processes.js";
import { bindFilterForm, getRoute, storeParameters } from "./route.js";
import { confirmGroupChange, createSetpointForms } from "./setpoints.js";
import { createRow, createTable } from "./table.js";

/** @typedef {import("./api.js").Aircraft} Aircraft */

const ALERT_LEVELS = ["critical", "warning", "none"];
const HEADINGS = ["Aircraft", "Mode", ...Object.values(PROCESS_GROUPS), "Missed frames", "Data age", "Alert"];

/** Laying out hundreds of rows would delay the few that matter. */
const DEFAULT_ROW_COUNT = 40;

/** Missed frames are left out: they accumulate, so they would reorder rows that need no attention.
 * @param {Aircraft} first @param {Aircraft} second */
export function compareSeverity(first, second) {
  return (
    ALERT_LEVELS.indexOf(first.alert) - ALERT_LEVELS.indexOf(second.alert) ||
    first.healthy_channel_count - second.healthy_channel_count ||
    second.alert_reasons.length - first.alert_reasons.length ||
    listRecentRestarts(second).length - listRecentRestarts(first).length ||
    first.number - second.number
  );
}

/** An aircraft matches if any number, range or tail number in `search` covers it, and its text has every other word.
 * @param {Aircraft[]} fleet @param {string} search */
export function searchFleet(fleet, search) {
  /** @type {string[]} */
  const terms = search.toLowerCase().match(/\d+\s*-\s*\d+(?![^\s,])|[^\s,]+/g) ?? [];
  const isRange = (/** @type {string} */ term) => /^\d+(\s*-\s*\d+)?$/.test(term);
  const ranges = terms.filter(isRange).map((term) => term.split("-").map(Number));
  const isTailNumber = (/** @type {string} */ term) => fleet.some((other) => other.tail_number === term.toUpperCase());
  const named = fleet.filter(({ tail_number }) => tail_number && terms.includes(tail_number.toLowerCase()));
  ranges.push(...named.map(({ number }) => [number]));
  const words = terms.filter((term) => !isRange(term) && !isTailNumber(term));
  return fleet.filter((aircraft) => {
    const { number, tail_number, mode, alert } = aircraft;
    const isCovered = !ranges.length || ranges.some(([first, last = first]) => first <= number && number <= last);
    return (
      isCovered &&
      words.every((word) =>
        `aircraft ${tail_number ?? ""} ${mode} ${alert} ${describeAlert(aircraft)}`.toLowerCase().includes(word),
      )
    );
  });
}

/** @param {Aircraft} aircraft @param {boolean} checked @param {number} requestTimeMs */
function createAircraftRow(aircraft, checked, requestTimeMs) {
  const { number } = aircraft;
  const unhealthyActuators = createProcessChips(aircraft, "actuator").filter((chip) => !chip.matches(".healthy"));
  const checkbox = { type: "checkbox", value: number, checked, "aria-label": `Select aircraft ${number}` };
  const cells = {
    name: [createElement("input", checkbox), createAircraftLink(number)],
    mode: [createBadge(aircraft.mode)],
    channels: [...createProcessChips(aircraft, "channel"), ` ${aircraft.healthy_channel_count}/3`],
    controllers: createProcessChips(aircraft, "controller"),
    sensors: createProcessChips(aircraft, "sensor"),
    actuators: unhealthyActuators.length
      ? unhealthyActuators
      : [createElement("span", { class: "chip healthy" }, "all healthy")],
    missed: [aircraft.missed_frame_count?.toLocaleString("en") ?? "no data"],
    age: [formatAge(aircraft.data_age_ms, requestTimeMs)],
    cause: [describeAlert(aircraft)],
  };
  return createRow(number, { class: aircraft.alert, "data-aircraft": number }, cells);
}

/** @param {Aircraft[]} fleet */
function createCounters(fleet) {
  /** @param {string} label @param {number} count @param {string} alert the color of a count above 0 */
  const createCounter = (label, count, alert = "") => {
    const value = createElement("strong", {}, count.toLocaleString("en"));
    return createElement("div", { class: `panel ${count ? alert : ""}` }, value, label);
  };
  const countAlerts = (/** @type {string} */ level) => fleet.filter(({ alert }) => alert === level).length;
  const missedCount = fleet.reduce((sum, aircraft) => sum + (aircraft.missed_frame_count ?? 0), 0);
  const countModes = (/** @type {string} */ name) => fleet.filter(({ mode }) => mode === name).length;
  // A gateway that has just started doesn't know yet how many fly.
  const shownMode = countModes("connecting") ? "connecting" : "flying";
  return [
    createCounter(`of ${fleet.length} ${shownMode}`, countModes(shownMode)),
    countModes("connecting")
      ? createCounter(
          "critical or not yet known",
          fleet.filter(({ alert, mode }) => alert === "critical" || mode === "connecting").length,
          countAlerts("critical") ? "critical" : "warning",
        )
      : createCounter("critical", countAlerts("critical"), "critical"),
    createCounter("with a warning", countAlerts("warning"), "warning"),
    createCounter(
      fleet.some((aircraft) => aircraft.missed_frame_count === null) ? "or more missed frames" : "missed frames",
      missedCount,
    ),
  ];
}

/** @param {import("./main.js").Session} session */
function createGroupPanel(session) {
  const { operator, store, selection } = session;
  const isSetpoint = (/** @type {import("./submissions.js").Submission} */ { request }) => !isHazard(request.action);
  const outcomes = createOutcomeList(store, isSetpoint, true);
  const getValueRange = (/** @type {string} */ action) => getAction(action)?.setpoint?.range;
  const { forms, message } = createSetpointForms(operator, getValueRange, async (quantity, value) => {
    const selected = (session.fleet ?? []).filter(({ number }) => selection.has(number));
    if (!selected.length) throw new InputError("no aircraft is selected");
    if (!(await confirmGroupChange(store, selected, quantity, value))) return false;
    const targets = selected.map(({ number }) => ({ aircraft: number, nonce: generateNonce() }));
    store.submitCommands(targets, quantity.action, value);
    return true;
  });
  const summary = createElement("summary");
  const actions = createElement("div", { class: "actions" }, ...forms);
  return {
    element: createElement("details", { class: "panel" }, summary, actions, message, outcomes.element),
    renderPanel() {
      // The panel may be closed.
      const problemCount = store.listSubmissions().filter(isSetpoint).filter(needsAttention).length;
      const problemText = problemCount ? ` (${problemCount} not confirmed as executed)` : "";
      summary.textContent = `Send a setpoint to ${selection.size} selected aircraft${problemText}`;
      outcomes.renderOutcomes();
    },
  };
}

/** @param {import("./main.js").Session} session @returns {import("./main.js").View} */
export function createFleetView(session) {
  const { selection } = session;
  const groupPanel = createGroupPanel(session);
  const counters = createElement("div", { class: "counters" });
  const table = createTable(
    HEADINGS,
    (/** @type {Aircraft} */ { number }) => number,
    (aircraft) => createAircraftRow(aircraft, selection.has(aircraft.number), session.fleetRequestTimeMs),
  );
  const searchAttributes = { name: "search", type: "search", placeholder: "7, 20-29, critical", autocomplete: "off" };
  const form = createElement(
    "form",
    { class: "search", role: "search" },
    createElement("label", {}, "Find aircraft", createElement("input", searchAttributes)),
    createElement("button", { type: "button", name: "select" }, "Select matches"),
    createElement("button", { type: "button", name: "clear" }, "Clear selection"),
  );
  const footer = createElement("footer");
  const panel = createElement("section", { class: "panel fleet" }, form, table.element, footer);
  const listMatches = () => searchFleet(session.fleet ?? [], getRoute().parameters.get("search") ?? "");

  function renderFleet(isNewQuery = false) {
    groupPanel.renderPanel();
    if (!session.fleet) return;
    const matches = listMatches().sort(compareSeverity);
    const rowCount = getRoute().parameters.get("rows") === "all" ? Infinity : DEFAULT_ROW_COUNT;
    updateChildren(counters, createCounters(session.fleet));
    table.updateItems(session.fleet);
    table.showItems(matches.slice(0, rowCount), isNewQuery);
    updateChildren(footer, [
      createElement("p", { class: "muted" }, matches.length ? "" : "No aircraft matches."),
      createElement(
        "button",
        { name: "expand", hidden: matches.length <= rowCount },
        `Show all ${matches.length} aircraft`,
      ),
    ]);
  }

  /** @param {Aircraft[]} aircraft */
  function setSelection(aircraft) {
    selection.clear();
    for (const { number } of aircraft) selection.add(number);
    renderFleet();
  }

  bindFilterForm(form, () => renderFleet(true));
  form.addEventListener("submit", () => {
    const matches = listMatches();
    if (matches.length === 1) location.hash = `#/aircraft/${matches[0].number}`;
  });
  table.element.addEventListener("change", ({ target }) => {
    const { checked, value } = /** @type {HTMLInputElement} */ (target);
    if (checked) selection.add(Number(value));
    else selection.delete(Number(value));
    renderFleet();
  });
  addButtonListener(panel, "select", () => setSelection(listMatches()));
  addButtonListener(panel, "clear", () => setSelection([]));
  addButtonListener(panel, "expand", () => {
    storeParameters(new URLSearchParams([...getRoute().parameters, ["rows", "all"]]));
    renderFleet(true);
  });

  return {
    element: createElement("div", {}, counters, groupPanel.element, panel),
    renderSession: renderFleet,
    renderAges: () => performance.now() - session.fleetRequestTimeMs > MAX_READING_AGE_MS && renderFleet(),
  };
}
