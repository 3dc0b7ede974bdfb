# Bug 210: the copy on a slower MAVLink link executes again

**Found by** a model that tested the later fixes of MAVLink and the console. A program that has just started sends to two replicas, and one
link is 0.8 s slower. The copy released cargo again after a re-arm, or undid a later setpoint.

**Cause.** The adapter guessed from a link's first frame that a program had started, and then executed an equal frame as a new run's. Bugs
182, 183, 185 and 211 each moved that guess.

## What a frame carries

| Field | What it proves |
|---|---|
| Content | Two frames with different content are different requests. Equal content proves nothing. |
| Sequence number | The order within one run, modulo 256. Nothing tells one run from the next. |
| `confirmation` | Above 0: a retransmission. 0: nothing, since MAVSDK never counts and `COMMAND_INT` lacks it. |
| Source address | Frames from one address at one replica are in order, apart from brief reordering. A new address can be a new run or a slow link. |
| Arrival time | An upper bound for the time of sending. |
| Signature | The order of all frames of one link ID, across runs. Not the time: an idle client's counter lags. |

So the first frame of a next run and a copy on a slow link can be the same bytes, from a new address, at the same time. No rule can execute
one and not the other.

## Fix

`mavlink/repeats.rs` splits the decision in two.

1. **Execution.** A frame joins its sender's latest equal call unless it proves that it is later, or the call's frames can no longer be in
   flight, 5 s after its result. A joined frame gets the call's result if that stands, which is true for a copy and for a new request alike.
   Otherwise it gets `TEMPORARILY_REJECTED`. docs/mavlink.md has the table of proofs.
2. **Acknowledgement.** A copy must get none, since its sender would take it for the next call's. The guess about a new run is used only here:
   an old-looking frame is answered at the replica that took the original. A wrong guess costs a timeout or a surplus answer, and no execution.

The detection of a restart on a fixed port is gone, and with it the suspicion that any message with sequence number 0 disabled the check for a
re-arm. A replica's ID in the log is now its index, so that it survives a restart. The log also keeps the digests of 512 evicted frames, since
a stream of setpoints outran its 64 entries on a slow link.

**Rejected by reasoning.** Rejecting every old-looking frame aloud gives each multi-link client surplus answers, and pymavlink reads a
queued one as its next result. Holding the frame until the link shows more proves nothing, since the rest may be lost. One link per replica as
an assumption for *execution* would keep one-shot scripts working, but two radios to one gateway would then release twice.

**A fuel cut** is the one exception. It must not wait for 5 s, so after one answer a replica takes the next cut as new. A second delayed cut
at that replica equals this retry, and executes if the valve was re-armed in between. That takes two unsigned cuts, a restart and a re-arm
within one link's delay. So does one unmarked cut that reaches the re-arm's own replica after it
([bug 211](211-mavlink-rearmed-cut-dropped.md)). The two demands contradict each other there, and we chose the cut.

## Tests

`mavlink/simulation` runs the call log, the links and the transactions in virtual time: one to three replicas with delays of 1 ms to 2 s, loss,
duplication, pauses and restarts; four kinds of client, signed or not, that restart with sequence number 0; and a second operator. It checks
that no call executes twice or across a re-arm, that no call takes a surplus acknowledgement, and that every retry succeeds. The port's tasks
and the journal's commands are modelled. The checks' exceptions are the fuel cut above, the silent copy, and [bug 126](126-mavlink-slow-link.md).

It found these faults in the first versions of the fix:

- MAVSDK was taken for a client that counts its transmissions until a ping had been answered, so its retransmission executed again.
- A frame was rejected in doubt, and its own retransmission then passed, so the client saw a rejection for a command that executed.
- The window ended between two frames of one call. Each `ACCEPTED` now renews it. Renewing it for rejections too starved the retries.
- Sequence numbers of two runs were compared, when a slow link still carried the first run's retransmissions.
- An acknowledgement on a slow link crossed a retransmission on a fast one.

Unit tests: `copy_on_a_link_that_starts_late_is_ignored`, `frame_of_a_next_run_is_new_only_after_the_window_or_with_a_signature`,
`copy_of_an_evicted_frame_on_a_slow_link_is_ignored`, `log_of_the_previous_release_is_read`. Scripts: `mavlink_slow_link_releases_twice`,
`mavlink_slow_link_undoes_setpoint`.

**Changed tests.** Two unit tests expected a new command for a frame that can be a copy, and now expect a repeat.
`test_p2_mavlink_attempts_are_shared_by_the_replicas` sent each request from a new socket with sequence number 0, which is this bug's trace.
It now uses one socket, with the same assertions.

## Cost

For up to 5 s, an unsigned program's next run with an equal request gets the old result, `TEMPORARILY_REJECTED`, or at another replica no
answer. So does MAVSDK's equal call. A stream of one value makes one command while that stands. The number of commits is unchanged.

## What is left, and why it has no fix

A next run that sends the same frame to another replica gets no answer. It equals the copy from a client with one socket for each replica (U1 of
[the rules](../decisions/mavlink-repeat-rules.md)). MAV-2 demands an answer in one history and none in the other. 829db40 answered both, which was
[bug 58](058-mavlink-replica-links.md).

**Failed attempt.** We answered such a frame if its link started after the original was acknowledged. In the simulation, 121 of 3,000 seeds then had a call
that took a surplus acknowledgement with a different request or result. A timeout is the safer error.
