# Bug 463: the console did not fail over on port 80

**Found by** a model that tested the clients.

**How it showed.** The replica that served the page died, and a fuel cut reached neither of the others (`console_failover_fails_on_port_80`).

**Cause.** The replicas compared `Origin` with `http://HOST:80`, and a browser omits the default port.

**Fix.** The comparison omits it too. The console already normalized its URLs.

**Test.** `origin_of_a_replica_on_port_80_has_no_port`.
