# With several gateways, automatic moves overload a dense fleet

Found by reading, after [moves had made a dense fleet ten times worse](../decisions/automatic-moves.md#dense-fleets). It is the second half of known issue 763.

**Cause.** Nothing leaves a slow host above a mean of 160 processes for each host. Each gateway counted only its own aircraft, so with two gateways the limit was 320.

**Fix.** The gateway scales its own mean by the fleet's number of flying aircraft over its own. It knows both from its inventory, so no message is added.

**Left.** Below the limit, each gateway still bounds only its own load on a target. Those bounds add up to the same ratio, but their margins of four processes add up too.

**Test.** `aircraft_of_other_gateways_count_toward_the_density` in `crates/changes/src/tests/balancing.rs`.
