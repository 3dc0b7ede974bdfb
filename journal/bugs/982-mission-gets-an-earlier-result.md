# A mission that was never submitted got `ACCEPTED`

An independent test uploaded one route through a replica, and a second through another replica, which died before the last item. The first replica answered that item's retransmission with the first upload's result.

**Cause.** A port kept its last result for ever, and repeated it for any item of that client.

**Fix.** A port acknowledges an upload once. It also withholds the result of a submitted upload once an item of another arrives. Comparing the item and bounding the time was rejected: two routes can end with the same waypoint.

**Cost.** A client that loses the `MISSION_ACK` times out, and must repeat the whole upload.

**Test.** `test_item_of_an_upload_that_began_elsewhere_gets_no_earlier_result`.
