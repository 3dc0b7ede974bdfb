# An acknowledgement hides a fault that ends and returns while the gateway has no leader

**Found by** a model that tested the clients and the alerts.

**How it showed.** A silent fuel actuator's alert was acknowledged. While the replicas were partitioned, it ran for 5 s and was paused again. No new alert or event followed.

**Cause.** Only the leader observes the actuator's heartbeats, and the computers report its silence only after 25 s. So nothing records the end of a shorter silence, and the next leader takes the second
for the first.

**Fix.** A discrete actuator also sends its heartbeat to both controllers, which report its silence after 2.8 s, as the gateway does. The next leader fetches the end of the first silence and the start of the second.

**Rejected by reasoning.** An acknowledgement that expires with its leader would repeat every acknowledged alert after each failover.

**Test.** `controllers_report_each_silence_of_an_actuator_that_the_gateway_would`. Script: `acknowledgement_hides_fault_after_outage`.

**Cost.** 7.5 more datagrams a second on each aircraft's bus, which wake no receiver.
