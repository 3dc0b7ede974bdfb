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

## The gateway keeps the order

The queue in the tab made a command wait for up to 10 s behind an unanswered one (bug 321). Exceptions for the fuel cut and for retries added four
constants, a poll of the actuator's health, and a comparison of issue times in the uplink. About twenty of the console's 40 reproduction scripts were about
these waits. The queue is gone: an ID now has a tab and a counter, and the gateway refuses a new ID below the highest that it has accepted.

| Question | Options | Choice |
|---|---|---|
| Does a command wait at all? | Without any wait, two requests on parallel connections race, and the loser is refused on a healthy link. The limiter also starts the newest first. | Each attempt starts the aircraft's earlier commands first, and gives them 250 ms together. No promise depends on that time. |
| Which tab does a reloaded page have? | Always the stored one: a duplicate's counter falls behind, and all its commands are refused. Always a new one: a restart can overtake a cut from before the reload. | The stored one only while a command for that aircraft can still arrive. |
| What is a successor's ID? | A fresh ID lets a tab and its duplicate each release the cargo. A derived one keeps the old counter and prefix, so it is refused after any later command. | Fresh for a protective action, where a second execution is the lesser harm. Derived for the others, and sent only where it can be accepted. |

The cost: a release can now execute although the setpoint that was typed before it is refused. The tab shows that setpoint as `unknown` when the operator confirms the release.

## Exact rules and limits

- A command expires 10 s after you send it, by the gateway's clock. Until then the page repeats it if it gets no reply, also after a reload. It stops repeating a setpoint that your next command corrects. A setpoint that waits for its turn in a large group stays valid while the gateway replies to the others, for up to 120 s.
- A tab's commands for one aircraft never execute out of order, and none waits in the tab for more than 0.25 s behind another. Each ID has the gateway's `id_prefix`, the tab and a counter. A command that arrives after a later one of its tab is `refused`. So is one that first arrives after the prefix has changed, as at a single gateway's restart. **If a command relies on an earlier one, wait until that shows `executed`.**
- The page sends a fuel cut that was refused in either way again, under a new ID, within 10 s of your confirmation. It does the same if a restarted gateway can't tell whether the cut has executed. A later engine restart, a cancellation or a reload prevents that.
- **Retry**, or pressing the same non-repeatable action again with the same arguments, resends an open command with the same ID and expiry. If it is then `refused` or `lost` within 10 s, a new command follows: always for a fuel cut, and for other actions only if you have sent the aircraft nothing since and the prefix is unchanged. After `unknown`, only **New command** sends another, and both can then execute. A command can't be retried once you have sent a later setpoint of its kind, or its inverse: cut, restart, cut are three commands. A restart of the other side is no inverse.
- Any outcome but `executed` stays in your tab, across reloads and sign-ins, until **Dismiss** forgets its ID, which doesn't cancel it. If the tab's storage is full, a reload forgets the oldest final outcomes, and the page says so.
