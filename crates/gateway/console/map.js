// The map view: every aircraft's position, a search, and the selected aircraft's flight.

import { sendRequest } from "./connection.js";
import { addButtonListener, createBadge, createElement, formatAge, formatAircraft, updateChildren } from "./dom.js";
import { compareSeverity, searchFleet } from "./fleet.js";
import { createMapCanvas } from "./map-canvas.js";
import { createFlightPanel } from "./map-flight.js";
import { notifyPolls } from "./polling.js";
import { getRoute, storeParameters } from "./route.js";

const POLL_PERIOD_MS = 1000;
const MAX_LISTED_COUNT = 30;
/** An older position is labeled with its age. */
const MAX_POSITION_AGE_MS = 5000;

/** @param {string} name @param {string} value an empty one removes the parameter */
function storeParameter(name, value) {
  const { parameters } = getRoute();
  if (value) parameters.set(name, value);
  else parameters.delete(name);
  storeParameters(parameters);
}

/** @param {import("./main.js").Session} session @returns {Promise<import("./main.js").View>} */
export async function createMapView(session) {
  /** @type {import("./api.js").AircraftPosition[] | null} */
  let positions = null;
  /** @type {ReturnType<typeof createFlightPanel> | null} */
  let flight = null;
  /** What the map zooms to after the next poll. @type {"fleet" | "flight" | null} */
  let pendingFit = "fleet";
  const { parameters } = getRoute();
  const searchAttributes = {
    type: "search",
    value: parameters.get("search") ?? "",
    placeholder: "7, 20-29, a tail number, critical",
  };
  const search = /** @type {HTMLInputElement} */ (createElement("input", searchAttributes));
  const form = createElement(
    "form",
    { role: "search" },
    createElement("label", {}, "Find aircraft", search),
    createElement("button", { type: "button", name: "show-all" }, "Show all"),
  );
  const matchList = createElement("div", { class: "matches" });
  const content = createElement("div");
  const target = /** @type {HTMLElement} */ (
    createElement("div", { class: "map-canvas", tabindex: 0, "aria-label": "Map" })
  );
  const credit = createElement(
    "a",
    { class: "credit", href: "console/vendor/LICENSES.txt", target: "_blank" },
    "Natural Earth · airportsdata · OpenLayers. Not for navigation.",
  );
  const element = createElement(
    "div",
    { class: "map-view" },
    createElement("aside", { class: "panel" }, form, content),
    target,
    credit,
  );
  const canvas = await createMapCanvas(target, {
    handleClick(position, number) {
      if (flight?.editor?.isEditing()) flight.editor.addWaypoint(position);
      else if (number !== null) selectAircraft(number, null);
    },
    moveWaypoint: (index, position) => flight?.editor?.moveWaypoint(index, position),
  });

  const listMatches = () => searchFleet(session.fleet ?? [], search.value);

  function renderMatches() {
    if (flight) return flight.renderOutcomes();
    const matches = listMatches().sort(compareSeverity);
    const located = new Set(positions?.map(({ number }) => number));
    const unlocatedCount = positions ? matches.filter(({ number }) => !located.has(number)).length : 0;
    const text = `${matches.length} aircraft${unlocatedCount ? `, ${unlocatedCount} without a position` : ""}`;
    const buttons = matches
      .slice(0, MAX_LISTED_COUNT)
      .map(({ number, mode, alert }) =>
        createElement(
          "button",
          { name: "select", value: number, "data-key": number, class: alert },
          `Aircraft ${formatAircraft(number)}`,
          createBadge(mode),
        ),
      );
    updateChildren(matchList, [createElement("p", { class: "muted" }, text), ...buttons]);
  }

  function drawAircraft() {
    const matches = new Map(listMatches().map((aircraft) => [aircraft.number, aircraft]));
    const markers = (positions ?? []).map(
      ({ number, longitude_deg, latitude_deg, heading_deg, altitude_m, age_ms }) => {
        const [alert, isStale] = [matches.get(number)?.alert, age_ms > MAX_POSITION_AGE_MS];
        const note = isStale ? `${formatAge(age_ms)} ago` : altitude_m === null ? "" : `${altitude_m.toFixed(0)} m`;
        /** @type {import("./map-canvas.js").Tone} */
        const tone = alert === "none" && isStale ? "stale" : (alert ?? "dimmed");
        const label = `${formatAircraft(number)}\n${note}`;
        return { number, position: [longitude_deg, latitude_deg], headingDeg: heading_deg ?? 0, tone, label };
      },
    );
    canvas.showAircraft(markers, flight?.number ?? null);
    target.ariaLabel = `Map of ${markers.length} aircraft`;
    return markers;
  }

  /** @param {number | null} number @param {"fleet" | "flight" | null} fit */
  function selectAircraft(number, fit) {
    canvas.showFlight([], [], null);
    canvas.showDraft([]);
    [flight, pendingFit] = [number === null ? null : createFlightPanel(session, number, canvas), fit];
    content.replaceChildren(flight?.element ?? matchList);
    if (element.isConnected) storeParameter("aircraft", String(number ?? ""));
    renderMatches();
    drawAircraft();
    notifyPolls("map");
  }

  async function refreshView() {
    const polledFlight = flight;
    [{ aircraft: positions }] = await Promise.all([sendRequest("GET", "positions"), flight?.refreshFlight()]);
    const markers = drawAircraft();
    renderMatches();
    if (!pendingFit || flight !== polledFlight || !markers.length) return;
    const shown = markers.filter(({ number }) => pendingFit === "fleet" || number === flight?.number);
    canvas.fitPositions(shown.map(({ position }) => position));
    flight?.fitFlight();
    pendingFit = null;
  }

  search.oninput = () => {
    storeParameter("search", search.value);
    selectAircraft(null, null);
  };
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const matches = listMatches();
    if (matches.length === 1) selectAircraft(matches[0].number, "flight");
    else canvas.fitPositions(drawAircraft().flatMap(({ tone, position }) => (tone === "dimmed" ? [] : [position])));
  });
  addButtonListener(form, "show-all", () => {
    storeParameter("search", (search.value = ""));
    selectAircraft(null, "fleet");
  });
  addButtonListener(matchList, "select", (number) => selectAircraft(Number(number), "flight"));
  const initialNumber = parameters.get("aircraft")?.match(/^\d{1,9}$/)?.[0];
  selectAircraft(initialNumber ? Number(initialNumber) : null, initialNumber ? "flight" : "fleet");

  return {
    element,
    poll: { periodMs: POLL_PERIOD_MS, eventType: "map", sendRequests: refreshView },
    renderSession: renderMatches,
    renderAges: () => flight?.renderStatus(),
    close: canvas.close,
  };
}
