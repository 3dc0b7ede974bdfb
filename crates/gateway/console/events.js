// Stored events: their table, and the view that searches them.

import { searchEvents } from "./api.js";
import { createAircraftLink, createBadge, createElement, formatTime, getFlightUrl } from "./dom.js";
import { createFilterSelect, createSearchView } from "./search.js";
import { createRow, createTable } from "./table.js";

/** @typedef {import("./api.js").AircraftEvent} AircraftEvent */

const KINDS = `safe_state_entered safe_state_left restarted started silent faulty disk_failed recovered excluded
  replica_failed replica_recovered
  readmitted switchover frames_missed unreachable reachable events_lost alert_acknowledged`.split(/\s+/);

/** @param {AircraftEvent} event */
function createEventRow({ time_unix_us, aircraft, kind, cause, frame }) {
  const timeMs = time_unix_us / 1000;
  const title = `Show the flight around ${frame === null ? "this time" : `frame ${frame}`}`;
  const cells = {
    time: [createElement("a", { href: getFlightUrl(aircraft, timeMs), title }, formatTime(timeMs))],
    aircraft: [createAircraftLink(aircraft)],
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
    const { events, next } = await searchEvents(query);
    table.showItems(events, JSON.stringify(query) !== shownQuery);
    shownQuery = JSON.stringify(query);
    emptyText.textContent = events.length ? "" : "No events.";
    return next;
  }

  return { element: createElement("div", { class: "events" }, table.element, emptyText), loadPage };
}

export function createEventView() {
  return createSearchView(createEventTable(), "event", [createFilterSelect("Event", "kind", KINDS)]);
}
