# A signed MAVLink setpoint executes again after its aircraft returns to a gateway

**Found by.** An independent test.

**Effect.** A client's clock was 15 s ahead. Its aircraft went to another gateway and back. A copy of a frame that had executed there executed again, and undid a later heading.

**Cause.** The leader's cached signature timestamps hid those that the transfer had brought back.

**Fix.** Loading an aircraft discards its cached timestamps, as it does its history.

**Cost.** One look-up for each sender.

**Test.** `signature_timestamp_that_a_transfer_brings_back_counts`.
