# On a full disk the gateway forgot an alert, and took a flying aircraft for unreachable

**Found by** models that tested the clients and the gateway.

**How it showed.** A critical condition during a full disk left no alert and no event (`alert_on_full_disk`). A process that restarted then stayed silent (`full_disk_false_silence`).

**Cause.** While the journal failed, the latch and the collector saw no status. And every datagram of an aircraft with an uncommitted write waited for the commit, also the challenge
without which a new boot's heartbeats don't count.

**Fix.** Both observe every status, and only the commit waits. That includes `unreachable` and the gaps, which were derived at the commit. Each queue holds 512 changes, after which the
gateway reports the net change. Challenges and requests for observations never wait for a write.

**Tests.** `gateway_with_a_full_disk_hears_a_restarted_process_and_keeps_its_alert` and `changes_that_only_the_gateway_sees_wait_for_the_journal`.

**Cost.** The gateway decodes each datagram that it sends, to tell these requests from the others.
