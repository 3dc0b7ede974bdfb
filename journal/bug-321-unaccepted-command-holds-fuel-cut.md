# Bug 321: a command that the gateway can't accept holds the console's fuel cut

**Found by** a model that tested the console. This bug stays **open**; `gap_holds_console_fuel_cut` is expected to fail.

**How it shows.** The cargo actuator is down, and the gateway restarts as a release is sent. Each repeat gets 503, since the ID can't be proven new. A fuel cut waits in the tab until the release expires.

**Cause.** Only the tab's queue keeps the order across actions ([console-order.md](console-order.md)), and the first attempt may still be in the network.

**What is left to try.** Sending the cut after 2 s would bring back [bug 320](bug-320-rejected-repeat-reverses-order.md). The gateway would have to refuse the earlier command once it has accepted the cut, durably and
only for clients that ask for it. That changes the API and the journal, and was not built.
