# The rules for MAVLink repeats, and what they can't decide

Four rounds of fixes each answered one trace, and each caused another bug (182 to 186, 210 to 213, 305 to 308, 380 to 383).
This time we wrote the rules down first, and made the simulation find the bugs before we changed the code.

## Rules

1. No request executes twice.
2. An answer never contradicts what executes: a rejected call does not execute afterwards.
3. Nothing holds a fuel cut: the retry of one executes. Any other retry succeeds within a bounded time.
4. An old frame never undoes a later command.

## Design

[Bug 210](../bugs/210-copy-on-slower-link.md) lists what a frame proves. `mavlink/repeats.rs` compares a frame with each logged frame of equal content. It is new
only if it can repeat none of them.

- **Order.** A sender's later call separates two frames only if all three can be of one run. A link whose numbers started again, or a second address at one
  replica, shows two runs.
- **Rejections.** A rejection binds its call's other frames for 5 s. Retries never renew that window.
- **Fuel cuts.** A logged frame accounts for one copy at each replica, so a second one there is a retry.

## Undecidable cases

In each, two histories give the gateway the same bytes at the same times, and the rules demand opposite actions.

| | One history | The other | Choice, and the rule that it costs |
|---|---|---|---|
| U1 | a copy on a slow link | a next run's equal frame at another replica | No execution and no answer. It costs a timeout (bug 210). |
| U2 | a delayed frame of a rejected call, after the window of the first rejection | that call's retry | It executes, since otherwise no retry ever would. Rules 2 and 4. |
| U3 | a delayed fuel cut: the second at its replica with no superseded re-arm between, one at the re-arm's replica, or a rejected call's first frame | the next cut, or its retry | It executes. Rules 1 and 2. |
| U4 | an earlier run's frame, whose numbers fit behind the next run's call, when loss hides the restart | the request after that call | It executes, since that is the manual's own example. Rules 1 and 4. |
| U5 | a retransmitted setpoint of MAVSDK, before any ping is answered and outside 0.4 to 2 s | pymavlink's next equal setpoint | It executes. Rule 1. |
| U6 | MAVSDK's retransmission that crosses a rejection | its immediate retry | It is ignored for one round trip. Rule 3. |

U2 to U5 are [bug 402](../bugs/402-mavlink-stale-frame-equals-new-request.md).

## Simulation

`rules_hold_with_failover_reordering_and_partitions` adds failover, one socket or several, runs without heartbeats, datagrams and duplicates that are up to 2 s late,
partitions, and abandoned requests. The earlier workload and its seeds are unchanged, and get the checks of rules 2 and 4 too. The checks' exceptions are the table's
cases, and a surplus answer to a reordered frame ([bug 126](../bugs/126-mavlink-slow-link.md)). They are stated over the client's true history, and are wider than the
cases. Both columns have the same checks, on 100,000 seeds (`GERROW_MAVLINK_SEEDS`).

| Failing seeds | Earlier workload, e265c804 | now | Extended, e265c804 | now |
|---|---|---|---|---|
| Rule 1 | 3 | 3 | 263 | 1 |
| Rule 2 | 266 | 3 | 370 | 0 |
| Rule 3 | 4 | 1 | 299 | 3 |
| Rule 4 | 1 | 0 | 96 | 0 |
| Accepted calls, millions | 4.58 | 4.52 | 4.02 | 4.00 |

The table and these seeds date from before the fixes of bugs 403 to 408. We left those seeds without an exception:

- Earlier workload: 46955, 50672 and 68041 execute a setpoint again (the first two are U5; the third was not traced). 42078, 73735 and 95095 give MAVSDK a surplus
  acknowledgement (73735 after a timeout, bug 126; the others were not traced). In 96043 a retry takes over 7.5 s. All but 73735 fail on e265c804 too.
- Extended: 76253 is a fuel cut in U4. In 32907, 38565 and 93157 a retry takes over 10 s; the first two are programs on fixed ports that choose a random replica in each run.

Seed 16397 was a failed attempt of [bug 306](../bugs/306-command-after-replica-change.md), and passes on e265c804. In 28183, slow replicas rejected copies of a fuel cut in turn,
and the fast one ignored each retry as crossing that rejection; copies now get no rejection. In 20806 a restarted replica acknowledged on a link that it had not measured,
and another answered the retransmission; such a link now counts as slow.

Of 200,000 seeds, the same 14 fail in the earlier workload before and after the fixes of bugs 402, 406 and 407. In the extended one, where a changed verdict changes the rest of the run, 17 failed before and 19 after.
We traced the eight new ones. 14825, the lowest, executes a setpoint again (U4), 114645 is U2, and 117437 is [bug 520](../bugs/520-mavlink-fuel-cut-retry-rejected.md). In five, a program that restarts on a fixed port and changes
replicas is rejected for over 10 s. Eight seeds failed that check before.

## Failed attempts

- Rejecting a fuel cut's late copy and binding its other copies held the real next cut (103 of 30,000 seeds).
- Dropping the check for a frame that an equal one has overtaken executed setpoints again.
- Comparing only with the latest equal call let an earlier run's frame pass on a fixed port.
- Binding an unmarked rejection at all other addresses without an end starved MAVSDK programs that run once for each command.
- Counting any low number as a restart left bug 400 open for a run's first frames.

## Cost

The code is not shorter: two guesses went, and the evidence for a restart and a wrap came. About 1% fewer calls are accepted in the simulation, since more are rejected for up to
5 s. There is no further commit, and the stored format is unchanged.
