// What the non-repeatable commands have done to an aircraft, such as a closed valve. It comes from the command history.

import { describeEffect, hasSameTarget, isInverse, listHazards } from "./actions.js";
import { searchHistory } from "./api.js";
import { createElement, formatTime } from "./dom.js";

/** @typedef {{executions: import("./api.js").Command[], isIncomplete: boolean}} Effects */

/** Of an action with arguments, since each value can have its own effect. */
const EXAMINED_EXECUTION_COUNT = 100;

/** Returns the latest execution of each action and value, unless its inverse has executed since.
 * @param {number} aircraft @returns {Promise<Effects>} */
export async function fetchEffects(aircraft) {
  const queries = listHazards().map(({ name, shape }) => {
    return { aircraft, action: name, state: "executed", limit: shape === "none" ? 1 : EXAMINED_EXECUTION_COUNT };
  });
  /** One at a time, which leaves the other connections to commands. @type {import("./api.js").HistoryPage[]} */
  const pages = [];
  for (const query of queries) pages.push(await searchHistory(query));
  const latest = pages.flatMap(({ commands }) =>
    commands.filter((command) => commands.find((other) => hasSameTarget(command, other)) === command),
  );
  const getFrame = (/** @type {import("./api.js").Command} */ command) =>
    command.executed_frame ?? command.bound_frame ?? 0;
  return {
    executions: latest.filter((command) =>
      latest.every((other) => !isInverse(command, other) || getFrame(other) <= getFrame(command)),
    ),
    isIncomplete: pages.some(
      ({ commands, next, incomplete_aircraft }, index) =>
        incomplete_aircraft.length || (next !== null && (!commands.length || queries[index].limit > 1)),
    ),
  };
}

/** @param {Effects | null} effects null before the first reply */
export function createEffectChips(effects) {
  const chips = (effects?.executions ?? []).map((command) => {
    const { id, stages } = command;
    const title = `${id}, at ${formatTime((stages.at(0)?.time_unix_us ?? 0) / 1000)} UTC`;
    return createElement("span", { class: "chip warning", title }, describeEffect(command));
  });
  if (!effects || effects.isIncomplete) return [...chips, effects ? "the history is incomplete" : "no data"];
  return chips.length ? chips : ["no non-repeatable command"];
}
