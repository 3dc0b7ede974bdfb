# An alert on every view

## Problem

Only the fleet view fetched the fleet. An aircraft could enter and leave the safe state unseen while another view was open
or the list was scrolled.

## Options

| Source | Result |
|---|---|
| Poll the fleet in every view | Misses a safe state shorter than the period of 1 s. |
| The event stream | A buffering proxy delays it, and hidden tabs can't keep it: a browser has six connections to a host. |
| Both, merged in the tab | Used at first. A closed tab missed the alert, and each operator had to acknowledge it. |
| The gateway latches it in the aircraft's status | Chosen. The poll alone is then complete, and the stream only makes it early. |

| Presentation | Result |
|---|---|
| A modal dialog | Takes the keys of an operator who is typing a command. |
| A bar that appears, or a toast | Moves or covers the buttons under the pointer, Release cargo among them. |
| A bar of constant height | Chosen. It costs 40 px, or 72 px on a phone, and shows the oldest alert with a count of the rest. |

Warnings are not latched. With 400 aircraft some process is often restarting, and a bar that is always red is ignored.

The leader raises an alert from the live status, because a [stored event](stored-events.md) comes 2 s later. An acknowledgement
names the alert's time, so it can't clear a later one that the operator has not seen.

## Exact rules and limits

- When an aircraft turns critical, the bar above every view turns red and the tab's title gets a count. It shows the worst alert that has not ended: a safe state, then an unreachable aircraft, then the oldest. The alert stays until an operator acknowledges it, also after the aircraft has recovered, and returns if its mode changes or it gains a cause. The gateway stores alerts, so all operators see the same.
- The bar also names the aircraft that are still critical after their acknowledgement, and those from which a gateway that has just started has no status. **Acknowledge** ignores an alert that took another's position less than 1 s before, and says so.
- A 30 ms pause only leaves a gap in a frame strip. A process whose heartbeats stop raises an alert; one that is restarted before that is listed as `restarted` for a minute.
