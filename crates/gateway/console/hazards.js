// The guard in front of a non-repeatable command.

import { HAZARD_LABELS, isFinal } from "./actions.js";
import { searchHistory } from "./api.js";
import { getGatewayTimeMs, getMessage } from "./connection.js";
import { requestConfirmation } from "./dialog.js";
import { createElement, formatAge } from "./dom.js";

const EXAMINED_COMMAND_COUNT = 50;

/** Describes the latest of `commands` that executed, and the latest that may have.
 * @param {(import("./api.js").Outcome & {id: string})[]} commands newest first */
function describeEarlierCommands(commands) {
  const executed = commands.find(({ state }) => state === "executed");
  const open = commands.find(({ state }) => !isFinal(state));
  const sentences = [];
  if (executed) {
    const stage = executed.stages?.at(-1);
    const age = stage ? ` ${formatAge(Math.max(0, getGatewayTimeMs() - stage.time_unix_us / 1000))} ago` : "";
    const source = [executed.id, executed.operator].filter(Boolean).join(", by ");
    sentences.push(`This action already executed${age} (${source}).`);
  }
  if (open) sentences.push(`Another command for this action has no outcome yet (${open.id}).`);
  return sentences.join(" ");
}

/** Returns whether the operator confirmed the command.
 * @param {import("./submissions.js").SubmissionStore} store @param {number} aircraft @param {string} action
 * @param {string} id */
export function confirmHazard(store, aircraft, action, id) {
  const ownCommands = store
    .listSubmissions()
    .filter((submission) => submission.aircraft === aircraft && submission.request.action === action)
    .map(({ request, outcome }) => ({ ...outcome, id: request.id }));
  const isOther = (/** @type {{id: string}} */ command) => command.id !== id;

  // The history adds other operators' commands, but a slow gateway must not delay a fuel cut.
  const notice = createElement("p", { class: "alert warning" }, describeEarlierCommands(ownCommands.filter(isOther)));
  searchHistory({ aircraft, action, limit: EXAMINED_COMMAND_COUNT }).then(
    ({ commands }) => (notice.textContent = describeEarlierCommands([...commands, ...ownCommands].filter(isOther))),
    (error) => notice.append(` The history could not be checked: ${getMessage(error)}.`),
  );
  const warning = ownCommands.every(isOther)
    ? "This is a new command. It cannot be undone once it has executed."
    : "This retries the earlier command under the same ID and expiry, so it executes at most once.";
  return requestConfirmation({
    title: `${HAZARD_LABELS[action]} on aircraft ${aircraft}?`,
    paragraphs: [
      notice,
      createElement("p", {}, warning),
      createElement("p", { class: "muted" }, "Command ID ", createElement("code", {}, id)),
    ],
    confirmLabel: HAZARD_LABELS[action],
    aircraft,
  });
}
