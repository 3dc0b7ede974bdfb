# Bug 1240: a test read the status from between two changes of parameters

**Found by** reading the tests. It is a bug of the test, `test_mavsdk_reads_and_sets_parameters`, and was not seen to fail by itself.

**Cause.** The test set two parameters, about 20 ms apart, waited until the status showed the first, and then expected both.
The status follows heartbeats, and showed a change up to 0.5 s after its acknowledgement. So about one run in 20 should have a heartbeat between the two changes.

**Fix.** It waits until the status has both. It also asserts that the newest command has those values, so a stale status can't hide an accepted value that is out of range.
With 0.5 s inserted between the changes, the old test failed 4 of 4 times and the new one passed 4 of 4.
