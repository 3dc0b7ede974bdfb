# Bug 536: a restart of `gerrow up` had no `restarted` for the gateway

**Found by** a model that tested the fix for bug 444 (`up_restart_has_no_gateway_event`).

**Cause.** The boots were stored by host, and `up` has another loopback host at each start.

**Fix.** A single gateway's boot is stored without its host.

**Test.** `single_gateway_s_restart_has_an_event_under_another_host_name`.
