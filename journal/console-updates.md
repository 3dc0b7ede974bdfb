# How the console stays current

## Problem

A lost channel must show within 1 s with 400 aircraft, data ages change continuously, and the page has no build step.

## Options

| Option | Result |
|---|---|
| Poll only | The period adds to the gateway's heartbeat timeout, and a short period fetches the whole fleet several times a second. |
| Apply the event stream to a local copy | Events carry no age or missed-frame updates, so polling is still needed, and an older poll can overwrite a newer event. |
| Poll every second, and poll early on an event | Chosen. One source of state, no merge, and an event shows after one request. Requests are at least 150 ms apart. |

Views are functions from the reply to nodes, and a 12-line comparison keeps unchanged nodes, because replacing a row between
mouse-down and mouse-up loses the click. `EventSource` can't send a token, so the stream is read with `fetch`.

A wrong guess: that a killed channel would show as silent. `gerrow up` restarts it before the heartbeat timeout, so a
process in a crash loop could look healthy. The page now reports a changed pid.
