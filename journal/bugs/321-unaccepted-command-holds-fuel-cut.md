# Bug 321: a command that the gateway can't accept holds the console's fuel cut

**Found by** a model that tested the console. It is fixed for a fuel cut, and stays **open** for other commands.

**How it showed.** The cargo actuator is down, and the gateway restarts as a release is sent. Each repeat gets 503, since the ID can't be proven new. A fuel cut waits in the tab until the release expires.

**Cause.** Only the tab's queue keeps the order across actions ([console-order.md](../decisions/console-order.md)), and the first attempt may still be in the network.

**Fix.** A fuel cut leaves the tab after 1.5 s, whatever is ahead of it. The gateway keeps the order instead: it refuses a command with a `console-` ID that was issued before an accepted fuel cut with such an ID.
The invariant is that no console command for another actuator executes after a console fuel cut that was issued later. The rule reads only the cut's own row, so it needs no new field or format, and it outlives
a failover and the journal. After a start, a console command from before it therefore also waits for the fuel chain's records: without that wait, the test with a lost journal signed the engine restart.

**Rejected by reasoning.** A field that names the overtaken IDs would be lost with the journal. Letting every command overtake would release cargo without the altitude before it, after any pause of the gateway.

**What stays open.** For that reason, any other command still waits for up to 10 s. `test_unanswered_release_holds_a_setpoint_for_at_most_2_s` is expected to fail. So does a fuel cut if the gateway's clock has
stepped back by over 5 s since the earlier command, since the gateway would take them in the wrong order.

Sending that command early reverses the order unless the gateway refuses the first attempt, which was [bug 320](320-rejected-repeat-reverses-order.md). A request names no tab, so the fuel cut's rule, applied to
setpoints, would let one operator's heading refuse another's release after a single pause of the gateway. A fix needs a durable field that names the overtaken command. We did not build it.

**Tests.** `p3_console_fuel_cut_supersedes_only…`, `p3_console_command_from_before_the_loss_of_the_journal…`, `summary_has_the_console_s_recent_fuel_cuts`, and in the browser
`test_unanswered_command_holds_every_later_one_but_a_fuel_cut` and `test_p3_gateway_refuses_the_command_that_a_fuel_cut_has_overtaken`. Script: `gap_holds_console_fuel_cut`.
The test of [bug 320](320-rejected-repeat-reverses-order.md) now stops the page's clock, since its scripted gateway lacks the rule. Its script now delays only the restart's attempts, since the fuel cut has become the second request.

**Cost.** If the gateway is away for over 1.5 s, commands ahead of a fuel cut can be `refused` where they used to execute. That includes another tab's that are still in the network. A new leader reads each
aircraft's commands of the last 2 minutes.
