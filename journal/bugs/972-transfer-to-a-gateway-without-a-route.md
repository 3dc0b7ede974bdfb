# A transfer completes although the target can't reach the aircraft

An independent test found it, behind address translation and with a cut link. `gerrow transfer` exited with 0, the aircraft was `unreachable`, its fuel cut got 503, and the transfer back waited for good.

**Cause.** Nothing before the handover showed that the target can deliver its configuration.

**Fix.** Before the pause, the target's leader exchanges with the aircraft's onboard hosts. One answer is enough, since the hosts tell each other.

**Cost.** One exchange, and up to 3 s if a host is dead. An aircraft that is switched off is transferred only once it is on.

The first fix resolved each host's name, so a transfer needed the name server. A second independent test found that; the probe now uses the known address, as the coordinator does.

**Left.** The probe uses TCP, so a firewall that drops only UDP still lets the transfer complete (975).
The aircraft's processes accept the target's datagrams only under the version after the handover, so a probe needs a new UDP service on the hosts, or an automatic transfer back. Neither was tried.
 A link that fails between that exchange and the delivery leaves the aircraft without commands until it returns.

**Test.** `test_aircraft_stays_while_the_target_cannot_reach_it`.
