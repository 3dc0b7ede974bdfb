# A stream can't resume after the fleet has shrunk to one gateway

**Found by.** An independent test.

**Effect.** A `Last-Event-ID` of two gateways got 400, at which a standard `EventSource` ends for good.

**Cause.** Only the merge of several streams took a list of IDs.

**Fix.** A gateway's own stream takes the first element of a list.

**Cost.** None.

**Test.** `test_merged_event_id_resumes_after_the_other_gateway_is_removed`.
