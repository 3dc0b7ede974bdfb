# An alert on every view

## Problem

Only the fleet view fetched the fleet. An aircraft could enter and leave the safe state unseen while another view was open
or the list was scrolled.

## Options

| Source | Result |
|---|---|
| Poll the fleet in every view | Misses a safe state shorter than the period of 1 s. |
| The event stream | A buffering proxy delays it, and hidden tabs can't keep it: a browser has six connections to a host. |
| Both | Chosen. A poll's entry is skipped if an event for that aircraft arrived during the request, since the entry may be older. |

| Presentation | Result |
|---|---|
| A modal dialog | Takes the keys of an operator who is typing a command. |
| A bar that appears, or a toast | Moves or covers the buttons under the pointer, Release cargo among them. |
| A bar of constant height | Chosen. It costs 40 px, or 72 px on a phone, and shows the oldest alert with a count of the rest. |

Warnings are not latched. With 400 aircraft some process is often restarting, and a bar that is always red is ignored.

Alerts and acknowledgements are in the tab's storage, and only `alerts.js` reads them, so a store in the gateway can replace
that file's source. The same holds for the plots (`createTelemetryBuffer`) and for restarts (`recordPids`).
