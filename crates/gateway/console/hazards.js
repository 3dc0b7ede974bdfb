// The guard in front of a non-repeatable command.

import { describeEffect, getAction, hasSameTarget, isFinal, isProtective } from "./actions.js";
import { searchHistory } from "./api.js";
import { getGatewayTimeMs, getMessage } from "./connection.js";
import { clearConfirmation, requestConfirmation } from "./dialog.js";
import { createElement, formatAge, formatAircraft } from "./dom.js";
import { pollUntilAborted } from "./polling.js";

const EXAMINED_COMMAND_COUNT = 50;
const HISTORY_PERIOD_MS = 500;
const INCOMPLETE_NOTICE = "The aircraft's history is incomplete; an earlier execution may be missing.";
const SEARCHING_NOTICE = "Older commands are still being searched; an earlier execution may be missing.";

/** @typedef {import("./api.js").Outcome & {id: string}} EarlierCommand */

/** Returns the latest of `commands` that executed, and the latest that may have.
 * @param {EarlierCommand[]} commands newest first */
function selectEarlierCommands(commands) {
  return [commands.find(({ state }) => state === "executed"), commands.find(({ state }) => !isFinal(state))];
}

/** @param {EarlierCommand[]} commands newest first */
function describeEarlierCommands(commands) {
  const [executed, open] = selectEarlierCommands(commands);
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

/** Returns a function that reads the latest commands with the target of `request`. If those have no execution, each call
 * also searches one page of the executions, until it has found the latest or there is none.
 * @param {number} aircraft @param {import("./actions.js").Request} request */
function createHistoryReader(aircraft, request) {
  const query = { aircraft, action: request.action, limit: EXAMINED_COMMAND_COUNT };
  /** @type {import("./api.js").Command | undefined} */
  let execution;
  /** @type {number | null | undefined} null after the last page */
  let before;
  return async () => {
    const page = await searchHistory(query);
    const commands = page.commands.filter((command) => hasSameTarget(command, request));
    execution = commands.find(({ state }) => state === "executed") ?? execution;
    let notice = "";
    if (!execution && page.next !== null && before !== null) {
      const executions = await searchHistory({ ...query, state: "executed", ...(before && { before }) });
      execution = executions.commands.find((command) => hasSameTarget(command, request));
      if (page.incomplete_aircraft.length === 0) before = executions.next;
      if (!execution && executions.next !== null) notice = SEARCHING_NOTICE;
    }
    if (execution && !commands.includes(execution)) commands.push(execution);
    return { commands, notice: page.incomplete_aircraft.length > 0 ? INCOMPLETE_NOTICE : notice };
  };
}

/** Returns whether the operator confirmed the command.
 * @param {import("./submissions.js").SubmissionStore} store @param {number} aircraft
 * @param {import("./actions.js").Request} request @param {string} id */
export async function confirmHazard(store, aircraft, request, id) {
  const { action } = request;
  const ownCommands = store
    .listSubmissions()
    .filter((submission) => submission.aircraft === aircraft && hasSameTarget(submission.request, request))
    .map(({ request, outcome }) => ({ ...outcome, id: request.id }));
  const isOther = (/** @type {{id: string}} */ command) => command.id !== id;

  const notice = createElement(
    "p",
    { class: "alert warning", role: "alert" },
    describeEarlierCommands(ownCommands.filter(isOther)),
  );
  const failureNotice = createElement("p", { class: "alert warning" });
  const knownIds = new Set([id, ...ownCommands.map((command) => command.id)]);
  const controller = new AbortController();

  const readHistory = createHistoryReader(aircraft, request);

  async function refreshNotice() {
    const { commands, notice: historyNotice } = await readHistory().catch((error) => ({
      commands: null,
      notice: `The history could not be checked: ${getMessage(error)}.`,
    }));
    if (controller.signal.aborted) return;
    failureNotice.textContent = historyNotice;
    if (!commands) return;
    const absentOwnCommands = ownCommands.filter((own) => commands.every((command) => command.id !== own.id));
    notice.textContent = describeEarlierCommands([...commands, ...absentOwnCommands].filter(isOther));
    // What the operator has typed so far did not take these commands into account.
    const newCommands = selectEarlierCommands(commands.filter(isOther)).flatMap((command) =>
      command && !knownIds.has(command.id) ? command : [],
    );
    for (const command of newCommands) knownIds.add(command.id);
    if (newCommands.length) clearConfirmation();
  }

  // The history adds other operators' commands, but a slow gateway must not delay a fuel cut.
  pollUntilAborted(
    { periodMs: HISTORY_PERIOD_MS, eventType: "command", sendRequests: refreshNotice },
    controller.signal,
  );
  const hasOpenCommand = ownCommands.some(({ state }) => !isFinal(state));
  const warning = ownCommands.every(isOther)
    ? `This is a new command. ${hasOpenCommand ? "It and the earlier one can both execute. " : ""}` +
      "It cannot be undone once it has executed."
    : "This retries the earlier command under the same ID. If that is refused or lost within 10 s, " +
      `a new command ${isProtective(action) ? "is" : "can be"} sent in its place.`;
  const label = getAction(action)?.label ?? action;
  const isConfirmed = await requestConfirmation({
    title: `${describeEffect(request)} on aircraft ${formatAircraft(aircraft)}?`,
    paragraphs: [
      notice,
      failureNotice,
      createElement("p", {}, warning),
      createElement("p", { class: "muted" }, "Command ID ", createElement("code", {}, id)),
    ],
    confirmLabel: label,
    aircraft,
  });
  controller.abort();
  return isConfirmed;
}
