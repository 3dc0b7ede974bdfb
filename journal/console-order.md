# Keeping the operator's order

## Problem

Two altitudes typed 1 s apart during a 1.5 s pause of the gateway travel on two connections, which the gateway then reads in
either order. The earlier one was flown in 9 of 14 tries. Retry on an old setpoint undid a newer one, and a fuel cut and an
engine restart could swap in the same way.

## Options

| Option | Result |
|---|---|
| Disable the controls while a command is open | The operator can't correct a wrong value, or cut the fuel, when the gateway is slow. |
| Send the next request after the previous one's reply or timeout | A request that timed out is still in the gateway's socket, so any pause over 3 s brings the fault back. |
| The gateway refuses a setpoint that was issued before an accepted one | Right for any delay, but only within one action. |
| One request in flight for each aircraft, repeated until it is answered or has expired | Right across actions, because an expired command can't execute. By itself it would keep sending a setpoint that the operator has corrected. |

The console uses the last two: a superseded setpoint is no longer repeated or offered for a retry, and the gateway refuses a
copy that is still in the network. The first version relied on the gateway alone, and left the order across actions open.
With the queue alone, the same experiment flew the earlier value in 0 of 14 tries.

A reload ends the queue. A command of another action that is sent after the reload can overtake one that is still
unanswered and unexpired.

## The issue time

`issued_at_ms` is the gateway's time in its last reply plus `performance.now()` since then, so the workstation's clock
doesn't matter. Half the round trip is not added: a reply that a pause delayed would put the estimate in the future and
extend the time to live. The estimate can go back between replies, so each command takes at least its predecessor's time
plus 1 ms. That rule ends at a difference of 5 s; otherwise one step of the gateway's clock would put every later command
of the tab in the future.

## Whose commands

Open commands were stored for the tab, so the next operator could retry them. Clearing them at sign-out misses a revoked
token, and turns the same operator's next press into a second release. They are stored under the operator's name.

## An expired non-repeatable command

A retry keeps its expiry, so confirming an expired fuel cut only got it refused, and a third confirmation sent it. A new ID at once would
release cargo twice when only the reply was lost. So one confirmation does both: the page repeats the old request, and sends a new command if
the reply is a refusal, or the gateway's own `unknown` after the expiry. The new command's time to live starts at the confirmation, so it can't
go out long after the operator has moved on.

The dialog used to read the history once. It now follows it, and another operator's command clears the typed number. Checking once more after
the confirmation would close the last 0.2 s, but would put a round trip to a slow gateway in front of a fuel cut.
