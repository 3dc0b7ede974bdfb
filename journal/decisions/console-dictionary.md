# The console's actions come from the dictionary

## Problem

The console had its own list of the six actions, with their labels, units, thresholds and inverses. A declared aircraft could not have been flown from it.

## Options

| Option | Result |
|---|---|
| Extend `actions` of `GET /v1/gateway` | Every page polls that each second, for data that is constant for a build. |
| Read `/openapi.json` | It has ranges, but no place for "protective" or "supersedes" without private extensions. |
| `GET /v1/dictionary`, once at each sign-in | Chosen. `gerrow dictionary` and the OpenAPI document come from the same function. |

## What is in effect

No status reports a closed valve or released cargo (bug 634). The devices know only their last outcomes, and physics has no levels. So the aircraft view takes each
non-repeatable action's latest execution from the history, and drops one whose inverse executed later. That needs no action's name. It says so when the history is incomplete.
A first version put the time into each label, which on a 340 px screen pushed the fuel cut out of view.

## Forms for declared values

The console assumed that an action either sets one number or has no value. With arguments, three of its rules would have sent a wrong command:

| Rule | With arguments | Now |
|---|---|---|
| Pressing an open action again retries it. | A cut of the right valve would have retried the cut of the left. | Only equal arguments retry. |
| A successor of a refused command, and **New command**, copy the action. | They would have had no side. | They copy the value. |
| A restart is the inverse of a cut. | A restart of the right engine would have hidden the closed left valve. | The arguments that both have must be equal. |

A struct is commanded whole. A form that is filled once would revert another operator's change, so each field follows the aircraft until it is edited.
A list of variants starts empty: with a default, one click would cut the first valve.
