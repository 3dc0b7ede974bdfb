# An acknowledgement hides a fault that ends and returns while the gateway has no leader

**Found by** a model that tested the clients and the alerts.

**How it showed.** A silent fuel actuator's alert was acknowledged. While the replicas were partitioned, it ran for 5 s and was paused again. No new alert or event followed.

**Cause.** Only the leader observes the actuator's heartbeats, and the computers report its silence only after 25 s. So nothing records the end of a shorter silence, and the next leader takes the second
for the first.

**Still open.** No fix was attempted. The computers could report an actuator's silence as early as the gateway does, which changes the protocol. Or each acknowledgement could expire
with its leader, which would repeat every acknowledged alert after each failover.

**Test.** The script `acknowledgement_hides_fault_after_outage`, an expected failure.
