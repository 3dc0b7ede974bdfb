# Stored events and telemetry

## Problem

"Why did aircraft 3 enter the safe state ten minutes ago?" took every host's flight record. The gateway knew only the latest
heartbeats. It saw nothing while it was down or cut off, and it needs 0.7 s to notice a silence that causes the safe state in 0.1 s.

## Getting observations to the ground

| Option | Result |
|---|---|
| Compare statuses in the gateway | Loses everything during an outage. Kept only as one more observer of silence. |
| The supervisors report | They know exit signals, but no frames, and a lost machine takes its supervisor with it. Not built. |
| A message for each event, with an acknowledgement | Adds packets, and an acknowledged event is lost with the gateway's disk. Not built. |
| Repeat the latest in every heartbeat | Makes 10,000 heartbeats a second longer for good, and a burst still overflows one. Not built. |
| Number them, send each once in a heartbeat, and repeat on request | Chosen. It adds 4 bytes to a quiet heartbeat and 8 to a clock probe. |

The gateway commits its position in each process's numbers together with the events. Loss, failover, and a stale or empty disk are
then all a gap in the numbers, and the journal needs no search for duplicates.

## Who is believed

One computer could invent a failure of a healthy process, or hide a real one by reporting its end. So a silence or a restart needs
two computers, the process itself or the gateway, and it ends when that quorum does. With one lane only the active controller
sees votes, so an exclusion has no second observer; its text names the controller. The cause of a safe state lists any
process that one observer missed, since the second observer is often among the failed.

A lane that is cut off believes in a safe state that the aircraft is not in, so that event needs a majority of lanes that report it or are down.

## What failed

- A controller first counted a channel's silence only in frames with a lane's request for repair. The overload rule ends those
  requests within the 5 frames, so the second silent channel was missing from the cause. The remaining channel's votes now count too.
- Pausing all three lanes for 0.4 s gave no safe state and no alert: the surface enters it by itself, and no lane reports it.
  The gateway now infers it from two lanes' overlapping runs of missed frames.
- A single lane's own pause of 0.4 s was blamed on the controllers. No report tells the two apart, so the cause names both.

## Where things are stored

Events are a table of the replicated journal, so they share its order with commands in the stream, its checksums and its repair.
They add at most ten commits a second, and no datagram waits for one. The reference scenario's rates on 20 aircraft with one lane gave 21
events in 40 s after the start-up, which extrapolates to 0.9 million a day for 400. The journal keeps 2 million, which took 356 MB.

Telemetry in the journal would be 400 rows a second on the commands' commit path, and 35 million rows in each copy to a replica.
Each replica already has every status, so it writes one 12.8 KB block a second to its own file. A point's offset follows from its
second and its aircraft, so there is no index. The cost is a gap in one replica's plots for the time that it was down.
With 400 aircraft, none of them reachable, the threads that do this used 0.4% of a core.

## Exact rules and limits

- **`started`, `restarted`.** A process booted. The supervisor's output has the reason for its exit. `airframe`, which stands for the surface, and `gateway` have only `restarted`, at the time at which a lane or a leader first hears the new boot. A gateway's `aircraft` is its first.
- **`silent`.** Two computers missed a sensor's samples or a channel for 5 frames, a discrete actuator for 2.8 s or another process for 25 s, or the gateway missed three heartbeats. Its time is when the process was last heard.
- **`disk_failed`.** An onboard process can't write its data file or its flight record, or started with a damaged file. Each lane reports an airframe whose writes have failed or stalled for 5 s.
- **`events_lost`.** A process discarded observations that no gateway had stored, or left out those of a peer that changed too often. Or its reports came after 256 later restarts or silences, and may or may not have events.
- Each onboard process keeps its last 256 observations in memory: of one peer 32 at once, and then one in 10 s with the count of the others. The gateway fetches what its journal lacks. Events are therefore stored once after any outage, with their original times. A restart loses a process's unfetched observations, and the computers report it.
- One computer can't cause or suppress another process's `silent` or `restarted`. The gateway takes 512 observations at once from a process, and then 2 a second.
- An aircraft has one alert. A new critical condition, a change of mode or a further reason replaces it with an unacknowledged one, and the earlier time then gets 404. An acknowledgement covers a reason only until that ends. If the replaced one was unacknowledged, up to 32 of its other reasons stay, as `earlier, at TIME: REASON`. While the journal can't be written, the gateway keeps the alert and its own events in memory.
- A replica stores no points while it is down, cut off or has under 256 MiB free. It copies those seconds from its peers afterwards, and until then its replies include the points of its peers. It answers 503 without a majority, or if only an unreachable replica may have some of the points. A replica that starts is `catching_up` until it has copied the telemetry. Backups include the telemetry. It skips a damaged point, and names the file.
- Each process numbers the restarts, silences and other events that it observes, and sends each once, up to 16 in a heartbeat. The gateway asks again from the first number that it lacks. A clock probe has its sender's boot ID, by which the computers see a restart. A discrete actuator also sends its heartbeats to the controllers, which observe its silence. No flight decision reads an observation.
