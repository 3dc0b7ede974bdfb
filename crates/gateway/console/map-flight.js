// The aircraft that is selected on the map: its readings, its track, its mode and its route.

import { findActionWithRole, formatQuantity, isPermitted } from "./actions.js";
import { fetchTelemetry } from "./api.js";
import { getGatewayTimeMs, getMessage, getStatus, sendRequest } from "./connection.js";
import { addButtonListener, createAircraftLink, createBadge, createElement, formatAge, updateChildren } from "./dom.js";
import { confirmSetting } from "./forms.js";
import { generateNonce } from "./ids.js";
import { createRouteEditor, listRoutePositions } from "./map-route.js";
import { createOutcomeList } from "./outcomes.js";
import { describeAlert } from "./processes.js";
import { formatFieldName, formatFieldValue, listFields } from "./signals.js";

/** @typedef {import("./api.js").AircraftDetail} AircraftDetail */

const TRACK_DURATION_MS = 3_600_000;
/** A longer interval without a position is drawn as a gap. */
const MAX_TRACK_GAP_MS = 5000;

/** @param {AircraftDetail} detail @param {number} requestTimeMs */
function createReadings({ navigation, telemetry, sample_age_ms }, requestTimeMs) {
  const { position, altitude_m, heading_deg, airspeed_m_s } = navigation;
  /** @param {number | null} value @param {string} unit */
  const formatReading = (value, unit) => (value === null ? "no data" : formatQuantity(Math.round(value), unit));
  const readings = [
    ["Latitude", position?.latitude_deg.toFixed(4) ?? "no data"],
    ["Longitude", position?.longitude_deg.toFixed(4) ?? "no data"],
    ["Data age", formatAge(sample_age_ms, requestTimeMs)],
    ["Altitude", formatReading(altitude_m, "m")],
    ["Heading", formatReading(heading_deg, "°")],
    ["Airspeed", formatReading(airspeed_m_s, "m/s")],
    ...listFields("telemetry").map((field) => [formatFieldName(field), formatFieldValue(field, telemetry[field.name])]),
  ];
  return readings.map(([label, text]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, text)),
  );
}

/** @param {import("./api.js").Operator} operator @param {import("./api.js").Action} action
 * @param {(mode: string) => void} sendMode */
function createModeButtons(operator, action, sendMode) {
  const element = createElement("div", { class: "modes", role: "group", "aria-label": action.label });
  addButtonListener(element, "mode", sendMode);
  /** @param {AircraftDetail} detail */
  function renderButtons({ setpoints }) {
    const [current, disabled] = [String(setpoints?.[String(action.setting)]), !isPermitted(operator, action.name)];
    const createButton = (/** @type {string} */ value) =>
      createElement("button", { name: "mode", value, disabled, "aria-pressed": String(value === current) }, value);
    updateChildren(element, action.arguments[0].variants.map(createButton));
  }
  return { element, renderButtons };
}

/** @param {import("./main.js").Session} session @param {number} number
 * @param {Awaited<ReturnType<typeof import("./map-canvas.js").createMapCanvas>>} canvas */
export function createFlightPanel({ operator, store }, number, canvas) {
  /** @type {AircraftDetail | null} */
  let detail = null;
  /** @type {import("./map-route.js").Table} */
  let table = { digest: null, rows: [] };
  /** @type {{timeMs: number, position: number[]}[]} */
  let track = [];
  let [requestTimeMs, tableError] = [-Infinity, ""];
  const [routeAction, modeAction] = ["route", "mode"].map(findActionWithRole);
  /** @param {import("./api.js").Action} action @param {import("./api.js").CommandValue} value */
  const submitValue = ({ name }, value) =>
    store.submitCommands([{ aircraft: number, nonce: generateNonce() }], name, value);
  const editor =
    routeAction &&
    createRouteEditor(operator, number, routeAction, {
      getTable: () => table,
      getDetail: () => detail,
      submitRows: (rows) => submitValue(routeAction, rows),
      showDraft: canvas.showDraft,
      airports: canvas.airports,
    });
  const modes =
    modeAction &&
    createModeButtons(operator, modeAction, async (mode) => {
      const initial = detail;
      if (initial && (await confirmSetting(() => detail ?? initial, modeAction, mode))) submitValue(modeAction, mode);
    });
  const outcomes = createOutcomeList(store, ({ aircraft }) => aircraft === number);
  const status = createElement("div");
  const element = createElement(
    "section",
    { class: "flight" },
    status,
    modes?.element ?? null,
    editor?.element ?? null,
    outcomes.element,
  );
  const listRoute = () => (routeAction ? listRoutePositions(routeAction, table.rows) : []);

  function renderStatus() {
    if (!detail) return;
    const fitButton = createElement("button", { name: "fit-flight" }, "Zoom to flight");
    updateChildren(status, [
      createElement("h1", {}, createAircraftLink(number), createBadge(detail.mode), fitButton),
      createElement("p", { class: `alert ${detail.alert}` }, describeAlert(detail)),
      createElement("dl", {}, ...createReadings(detail, requestTimeMs)),
      createElement("p", { class: "alert warning" }, tableError),
    ]);
    modes?.renderButtons(detail);
    editor?.renderEditor();
  }

  function drawFlight() {
    /** @type {number[][][]} */
    const parts = [];
    for (const [index, { timeMs, position }] of track.entries()) {
      if (!index || timeMs - track[index - 1].timeMs > MAX_TRACK_GAP_MS) parts.push([]);
      parts[parts.length - 1].push(position);
    }
    const waypointField = listFields("telemetry").find(({ role }) => role === "active_waypoint");
    canvas.showFlight(parts, listRoute(), detail?.telemetry[waypointField?.name ?? ""] ?? null);
  }

  /** @param {number} timeMs @param {import("./api.js").Position | null} position */
  function extendTrack(timeMs, position) {
    if (position) track.push({ timeMs, position: [position.longitude_deg, position.latitude_deg] });
  }

  /** A route that can't be read is not drawn, since the aircraft flies another. @param {AircraftDetail} detail */
  async function refreshTable({ setpoints }) {
    const setting = routeAction?.setting;
    if (!setting || !setpoints || String(setpoints[setting]) === String(table.digest)) return;
    if (String(setpoints[setting]).startsWith("lost")) {
      [table, tableError] = [{ digest: "", rows: [] }, "The aircraft has lost its route."];
      return;
    }
    try {
      [table, tableError] = [await sendRequest("GET", `aircraft/${number}/tables/${encodeURIComponent(setting)}`), ""];
    } catch (error) {
      [table, tableError] = [{ digest: "", rows: [] }, `The route is unknown: ${getMessage(error)}.`];
    }
  }

  async function refreshFlight() {
    const [startMs, nowMs] = [performance.now(), getGatewayTimeMs()];
    try {
      const loaded = /** @type {AircraftDetail} */ (await sendRequest("GET", `aircraft/${number}`));
      if (startMs - requestTimeMs > MAX_TRACK_GAP_MS) {
        // The current state and the controls must not depend on the stored points.
        const stored = await fetchTelemetry(number, { duration_ms: TRACK_DURATION_MS }).catch(() => null);
        if (stored) track = [];
        for (const { time_unix_ms, position } of stored?.points ?? []) extendTrack(time_unix_ms, position);
      }
      await refreshTable(loaded);
      [detail, requestTimeMs] = [loaded, startMs];
    } catch (error) {
      if (getStatus(error) !== 404) throw error;
      status.textContent = `This gateway has no aircraft ${number}.`;
      return;
    }
    extendTrack(nowMs - Number(detail.sample_age_ms), detail.navigation.position);
    track = track.filter(({ timeMs }) => nowMs - timeMs < TRACK_DURATION_MS);
    renderStatus();
    if (element.isConnected) drawFlight();
  }

  const fitFlight = () => canvas.fitPositions([...track.map(({ position }) => position), ...listRoute()]);
  addButtonListener(status, "fit-flight", fitFlight);
  outcomes.renderOutcomes();
  return { element, number, editor, refreshFlight, fitFlight, renderStatus, renderOutcomes: outcomes.renderOutcomes };
}
