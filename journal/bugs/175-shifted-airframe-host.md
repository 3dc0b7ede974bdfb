# An upgraded fleet can't give its gateway replicas

**Found by** a model that tested the fixes of the operator's tools, in that for [changed layouts](039-changed-layout-starts-blank.md).

**How it showed.** The airframe host exited with 2 although no data moved.

**Cause.** Airframe hosts are numbered after the gateway hosts, and a host took any change of its own index for a move.

**Fix.** An airframe host whose index has grown with the number of hosts is the same host.

**Test.** `airframe_host_starts_when_further_gateway_hosts_shift_its_index`, and the script `gateway_replicas_refused_after_upgrade`.

**Cost.** None.
