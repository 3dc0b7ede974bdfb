// The editor of one aircraft's route. Its columns are the arguments of the action with the role `route`.

import { isPermitted } from "./actions.js";
import { requestLiveConfirmation } from "./dialog.js";
import { addButtonListener, createElement, findElement, formatAircraft, updateChildren } from "./dom.js";
import { createFieldControl } from "./forms.js";
import { InputError, parseFieldValue } from "./input.js";
import { measurePathM } from "./map-canvas.js";
import { formatFieldName, formatUnit } from "./signals.js";

/**
 * @typedef {import("./api.js").Field} Field
 * @typedef {Record<string, number | string | boolean | null>} Row
 * @typedef {{digest: string | null, rows: Row[]}} Table
 * @typedef {{getTable: () => Table, getDetail: () => import("./api.js").AircraftDetail | null,
 *   submitRows: (rows: Row[]) => void, showDraft: (positions: number[][]) => void,
 *   airports: import("./map-base.js").Airport[]}} RouteContext
 */

const POSITION_ROLES = ["longitude", "latitude"];

/** @param {import("./api.js").Action} action @param {Row[]} rows */
export function listRoutePositions(action, rows) {
  const fields = POSITION_ROLES.map((role) => action.arguments.find((field) => field.role === role));
  return rows.map((row) => fields.map((field) => Number(row[field?.name ?? ""]) || 0));
}

/** A cell keeps its value until the operator types in it. @param {Field} field @param {Row[string]} cell */
function parseCell(field, cell) {
  return typeof cell === "string" ? parseFieldValue(field, cell) : cell;
}

/** @param {Field} field @param {Row} row @param {number} index */
function createCell(field, row, index) {
  const attributes = { "data-index": index, "aria-label": `${formatFieldName(field)} of waypoint ${index}` };
  return createFieldControl(field, attributes, row[field.name]);
}

/** @param {import("./api.js").Operator} operator @param {number} aircraft @param {import("./api.js").Action} action
 * @param {RouteContext} context */
export function createRouteEditor(operator, aircraft, action, context) {
  const [fields, maxRowCount] = [action.arguments, Number(action.max_row_count)];
  /** Its digest is that of the route from which it started. @type {Table | null} */
  let draft = null;
  /** The last draft that was sent, which Edit reopens until the route changes. @type {Table | null} */
  let sentDraft = null;
  const summary = createElement("div", { class: "route-summary" });
  const grid = createElement("div", { class: "waypoints" });
  grid.style.setProperty("--field-count", String(fields.length));
  const message = createElement("p", { class: "alert critical", role: "alert" });
  const airportForm = createElement(
    "form",
    {},
    createElement("label", {}, "Airport (ICAO or IATA code)", createElement("input", { autocomplete: "off" })),
    createElement("button", {}, "Add"),
  );
  const editor = createElement(
    "div",
    { hidden: true },
    createElement("p", { class: "muted" }, "Click the map to add a waypoint, and drag one to move it."),
    grid,
    airportForm,
    message,
    createElement(
      "footer",
      {},
      createElement("button", { name: "clear" }, "Clear"),
      createElement("button", { name: "discard" }, "Discard"),
      createElement("button", { name: "send", class: "primary" }, "Send route"),
    ),
  );
  const element = createElement("div", { class: "route" }, summary, editor);

  /** @param {Row[]} rows */
  function describeRows(rows) {
    const lengthKm = measurePathM(listRoutePositions(action, rows)) / 1000;
    return rows.length ? `${rows.length} waypoint${rows.length > 1 ? "s" : ""}, ${lengthKm.toFixed(1)} km` : "empty";
  }

  function renderSummary() {
    const disabled = !isPermitted(operator, action.name) || !context.getDetail();
    updateChildren(summary, [
      createElement("h2", {}, draft ? "New route" : "Route"),
      createElement("span", { class: "muted" }, describeRows((draft ?? context.getTable()).rows)),
      createElement("button", { name: "edit", hidden: Boolean(draft), disabled }, "Edit route"),
    ]);
  }

  /** @param {Table | null} newDraft */
  function showDraft(newDraft) {
    draft = newDraft;
    const headings = fields.map((field) => `${formatFieldName(field)} ${formatUnit(field)}`);
    const cells = (draft?.rows ?? []).flatMap((row, index) => [
      createElement("span", {}, String(index)),
      ...fields.map((field) => createCell(field, row, index)),
      createElement("button", { name: "remove", value: index, "aria-label": `Remove waypoint ${index}` }, "×"),
    ]);
    grid.replaceChildren(...["", ...headings, ""].map((text) => createElement("span", {}, text)), ...cells);
    editor.toggleAttribute("hidden", !draft);
    drawDraft();
  }

  function drawDraft() {
    message.textContent = "";
    context.showDraft(listRoutePositions(action, draft?.rows ?? []));
    renderSummary();
  }

  /** @param {number} index @param {number[]} position */
  function moveWaypoint(index, position) {
    for (const { name, role } of fields) {
      const degrees = position[POSITION_ROLES.indexOf(role ?? "")];
      if (draft && degrees !== undefined) draft.rows[index][name] = degrees.toFixed(5);
    }
    showDraft(draft);
  }

  /** Its other values are those of the last waypoint, or of the aircraft. @param {number[]} position */
  function addWaypoint(position) {
    if (!draft) return;
    if (draft.rows.length >= maxRowCount) {
      message.textContent = `A route has at most ${maxRowCount} waypoints.`;
      return;
    }
    const { altitude_m: altitude, airspeed_m_s: airspeed } = context.getDetail()?.navigation ?? {};
    const getDefault = (/** @type {Field} */ { role, variants }) =>
      variants.at(0) ?? { altitude, airspeed }[role ?? ""]?.toFixed(0) ?? "";
    const defaults = Object.fromEntries(fields.map((field) => [field.name, getDefault(field)]));
    moveWaypoint(draft.rows.push({ ...defaults, ...draft.rows.at(-1) }) - 1, position);
    grid.scrollTop = grid.scrollHeight;
  }

  /** @param {Row} row @param {number} index */
  function parseRow(row, index) {
    const parseField = (/** @type {Field} */ field) => {
      try {
        return [field.name, parseCell(field, row[field.name])];
      } catch (error) {
        if (!(error instanceof InputError)) throw error;
        findElement(`[data-index="${index}"][name="${CSS.escape(field.name)}"]`, HTMLElement, grid).focus();
        throw new InputError(`${formatFieldName(field)} of waypoint ${index}: ${error.message}`);
      }
    };
    return Object.fromEntries(fields.map(parseField));
  }

  /** @param {Row[]} rows */
  function describeReplacement(rows) {
    const { digest, rows: currentRows } = context.getTable();
    const warning = digest === draft?.digest ? "" : "Another command has changed the route since you began to edit it.";
    const text = `The new route (${describeRows(rows)}) replaces the current one (${describeRows(currentRows)}).`;
    return [createElement("p", { class: "alert warning" }, warning), createElement("p", {}, text)];
  }

  async function sendDraft() {
    try {
      const rows = (draft?.rows ?? []).map(parseRow);
      const title = `Send this route to aircraft ${formatAircraft(aircraft)}?`;
      if (!(await requestLiveConfirmation({ title, confirmLabel: "Send" }, () => describeReplacement(rows)))) return;
      context.submitRows(rows);
      sentDraft = { digest: context.getTable().digest, rows };
      showDraft(null);
    } catch (error) {
      if (!(error instanceof InputError)) throw error;
      message.textContent = `Route not sent. ${error.message}.`;
    }
  }

  grid.addEventListener("input", ({ target }) => {
    const { name, value, dataset } = /** @type {HTMLInputElement} */ (target);
    if (draft) draft.rows[Number(dataset.index)][name] = value;
    drawDraft();
  });
  airportForm.addEventListener("submit", (event) => {
    event.preventDefault();
    const input = findElement("input", HTMLInputElement, airportForm);
    const code = input.value.trim().toUpperCase();
    const airport = context.airports.find(([icao, iata]) => icao === code || iata === code);
    if (!airport) return void (message.textContent = `The map has no airport "${code}".`);
    input.value = "";
    addWaypoint([airport[3], airport[4]]);
  });
  addButtonListener(element, "edit", () => showDraft(structuredClone(sentDraft ?? context.getTable())));
  addButtonListener(element, "remove", (index) => (draft?.rows.splice(Number(index), 1), showDraft(draft)));
  addButtonListener(element, "clear", () => showDraft(draft && { ...draft, rows: [] }));
  addButtonListener(element, "discard", () => showDraft((sentDraft = null)));
  addButtonListener(element, "send", sendDraft);

  function renderEditor() {
    if (sentDraft?.digest !== context.getTable().digest) sentDraft = null;
    renderSummary();
  }

  return { element, renderEditor, addWaypoint, moveWaypoint, isEditing: () => draft !== null };
}
