// Stored events: their table, and the view that searches them.

import { searchEvents } from "./api.js";
import { createAircraftLink, createBadge, createElement, formatTime, getFlightUrl } from "./dom.js";
import { createFilterSelect, createSearchView } from "./search.js";
import { createRow, createTable } from "./table.js";

/** @typedef {import("./api.js").AircraftEvent} AircraftEvent */

const KINDS = `safe_state_entered safe_state_left restarted started silent faulty disk_failed recovered excluded
  replica_failed replica_recovered surface_unreachable
  readmitted switchover frames_missed unreachable reachable events_lost alert_acknowledged
  gap_opened gap_closed gap_waived`.split(/\s+/);

/** The gateway stores its own events under the number of its first aircraft. @param {AircraftEvent} event */
export function isGatewayEvent({ kind, process }) {
  return kind.startsWith("replica_") || (kind === "restarted" && process === "gateway");
}

/** @param {AircraftEvent} event */
function createEventRow(event) {
  const { time_unix_us, aircraft, kind, cause, frame } = event;
  const timeMs = time_unix_us / 1000;
  const title = `Show the flight around ${frame === null ? "this time" : `frame ${frame}`}`;
  const cells = {
    time: [createElement("a", { href: getFlightUrl(aircraft, timeMs), title }, formatTime(timeMs))],
    aircraft: [isGatewayEvent(event) ? "Gateway" : createAircraftLink(aircraft)],
    kind: [createBadge(kind)],
    cause: [cause],
  };
  return createRow(time_unix_us, { "data-kind": kind }, cells);
}

export function createEventTable() {
  const emptyText = createElement("p", { class: "muted" });
  const getKey = (/** @type {AircraftEvent} */ { time_unix_us }) => time_unix_us;
  const table = createTable(["Time (UTC)", "Aircraft", "Event", "Cause"], getKey, createEventRow);
  let shownQuery = "";

  /** Returns the `before` of the next page, or null at the end. @param {import("./api.js").Query} query */
  async function loadPage(query) {
    const page = await searchEvents(query);
    const events = page.events.filter((event) => !("aircraft" in query && isGatewayEvent(event)));
    table.showItems(events, JSON.stringify(query) !== shownQuery);
    shownQuery = JSON.stringify(query);
    emptyText.textContent = events.length
      ? ""
      : page.next === null
        ? "No events."
        : "No match yet; search older events.";
    return page.next;
  }

  return { element: createElement("div", { class: "events" }, table.element, emptyText), loadPage };
}

export function createEventView() {
  return createSearchView(createEventTable(), "event", [createFilterSelect("Event", "kind", KINDS)]);
}
