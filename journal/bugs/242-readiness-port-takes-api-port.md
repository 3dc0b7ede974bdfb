# Bug 242: after a change of the fleet, the supervisor takes the API's port

**Found by** a model that tested the operator's tools, as a lead.

**How it showed.** The hosts' readiness server listens on the TCP port with the number of the devices' UDP port, which moves with `aircraft`. If the API had
that port, the gateway could not start.

**Fix.** The server takes the next lower port that no gateway's API has. Every host derives it from the fleet file.

**Test.** `api_may_have_the_port_on_which_hosts_report_their_readiness`.

**Cost.** None.
