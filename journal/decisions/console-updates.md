# How the console stays current

## Problem

A lost channel must show within 1 s with 400 aircraft, data ages change continuously, and the page has no build step.

## Options

| Option | Result |
|---|---|
| Poll only | The period adds to the gateway's heartbeat timeout, and a short period fetches the whole fleet several times a second. |
| Apply the event stream to a local copy | Events carry no age or missed-frame updates, so polling is still needed, and an older poll can overwrite a newer event. |
| Poll every second, and poll early on an event | Chosen. One source of state, no merge, and an event shows after one request. Requests are at least 150 ms apart. |

Views are functions from the reply to nodes, and a comparison by key updates the nodes in place, because replacing a row between
mouse-down and mouse-up loses the click. `EventSource` can't send a token, so the stream is read with `fetch`.

A wrong guess: that a killed channel would show as silent. `gerrow up` restarts it before the heartbeat timeout, so a
process in a crash loop could look healthy. The page now reports a changed pid.

## Rows that stay still

The first comparison matched rows by index. A new command or a new alert then replaced every row below it, so the focus
was lost and the pointer ended over another command's Cancel.

| Option | Result |
|---|---|
| Sort by number | The aircraft that needs attention is off the screen. |
| Stop updating under the pointer | A parked pointer shows old health as current. |
| Update the content, and hold the order and the rows' heights | Chosen. A note says when the order is outdated, and the alert bar doesn't depend on the table. |

Holding the order is not enough: an alert's text wraps and moves the rows below it. The body is therefore a grid whose
tracks are fixed during the hold. With fractional line heights, reading the tracks back still moved the sixth row by
0.08 px.

## Replicas

A paused replica accepts connections and says nothing, so trying the replicas in turn costs the whole 3 s timeout.
Sending every request to all three triples the load. A request therefore goes to the next replica as well after 0.75 s or a
failure, and the first reply wins. That is safe because the journal deduplicates IDs. Navigating to another replica was
rejected: the token and the open commands are in storage that belongs to the first origin.

## 400 aircraft

`measure_fleet_view`, 10 page loads each, dev profile, on a 32-core machine that was also compiling and running other fleets:

| Version | Load, median / max | Lost channel, median / max |
|---|---|---|
| All 400 rows | 2,296 / 3,568 ms | 1,680 / 2,049 ms |
| The worst 40 rows, the rest on request; modules preloaded | 271 / 283 ms | 813 / 860 ms |

The background load differed between the two runs, so the table doesn't isolate the gain of either change. Of the second
row's delay, 500 to 700 ms is the heartbeat timeout (3.5 intervals of 200 ms), and up to 100 ms the gateway's status interval.

The page has since grown from 8 to 22 modules, and its rows have become grids. With 48 aircraft, and the fleet and the browser
on 3 shared cores, three alternating runs of 4 loads gave these medians:

| Version | Load | Lost channel |
|---|---|---|
| 41f8a46 | 485, 511, 667 ms | 710, 697, 747 ms |
| With the alert bar, search and selection | 806, 708, 915 ms (max 1,234) | 817, 717, 797 ms |

The first load was slower by about 250 ms. With 2 aircraft, so that the browser had the cores, and 8 alternating loads, these were the
median times from the navigation's start:

| Version | Last module | Fleet's reply | Painted |
|---|---|---|---|
| 41f8a46, 8 modules | 97 ms | 183 ms | 232 ms |
| 25 modules | 156 ms | 232 ms | 305 ms |

Fetching the modules accounts for 59 of the 73 ms. The earlier runs probably tripled that by sharing the cores with 48 aircraft. A bundler
would save it, and would add a build step and Node.js to `cargo build`, so the modules stay.

## Exact rules and limits

- `crates/gateway/console` is plain HTML, CSS and JavaScript modules, embedded in the binary, and uses only the HTTP API. Its forms, buttons and plots come from `GET /v1/dictionary`. The Content-Security-Policy allows no inline code, no origin but the replicas, no framing, and no conversion of a string to markup. A hidden tab keeps polling for alerts, as often as the browser allows. Of several windows, only the one that was last shown or focused reads the event stream, and the others poll once a second.
- With 400 aircraft and 2 million events, each view's first load took 0.19 to 0.32 s at the median and at most 0.40 s, at desktop and phone sizes. That is Chromium and the dev profile on 3 cores over loopback, with every aircraft unreachable and alerting.
- In `integrations/`, `python -m browser.measure_fleet_view GERROW` and `python -m browser.measure_views URL` take those times.
