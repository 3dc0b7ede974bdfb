# Bug 1221: races in the Rust tests

**Found by** reading the tests, and by repeating them while their processes were delayed. Only the first two were seen to fail a test. No assertion, limit or workload changed otherwise.

| Race | Evidence | Fix |
|---|---|---|
| `stream_resumes_after_a_disconnect_and_gateway_restarts` expected a new stream to begin with `aircraft`. Events that are stored while it opens come first. | 1 of 13 runs with stalls | It skips `event`. |
| `faults_during_a_gateway_outage_are_stored_once_with_their_time_and_cause` read the status's alert once, as soon as a search showed its event. The search reads the journal, and the driver publishes the alert afterwards. | 1 of 4 runs with stalls of 20 to 50 ms | It waits for the alert. |
| The gateway's tests went on as soon as `kill` had returned from SIGSTOP, and copied or deleted the journal, or expected no reply. | On busy cores, the gateway answered a request after 55 of 400 such signals. | They wait until every thread has stopped. |
| An address "that is down" was a released port of 127.0.0.1, which another test's server can get. | Two consecutive binds got the same port in 11 of 70,000 pairs. | It is on 127.0.0.2, where no test listens. |
| `wait_for_exit` returned for a zombie whose other threads still held its sockets and locks. | By reading; one test already had the longer wait. | Every test has it. |
| A property test of typed_signals.rs had no seed. | 200,000 cases passed. | It has the seed 1, like the others. |

`wait_for_close` also took an interrupted read for an error, which only the tracer caused. It now reads on.
