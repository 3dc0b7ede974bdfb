# A group command waited 3 s for a gateway that it did not need

An independent test gave the URLs of two gateways, paused the second, and cut the fuel of two aircraft of the first. With a time to live of 2.5 s the cuts expired.

**Cause.** The discovery waited for every URL that no reply had named.

**Fix.** It ends once the replies cover the selected numbers, or every gateway has replied. The silent URLs remain as the last choice for a failover.

**Limit.** A selection with a tail number still waits for every gateway.

**Test.** `silent_url_delays_no_discovery_that_does_not_need_it`.
