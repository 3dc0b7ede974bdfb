# Bug 61: an HTTP command under the adapter's ID blocked the MAVLink fuel cut

**Found by** a model that tested the clients. A setpoint under `mavlink-0-cut-fuel-valve-2`, from an operator with `command` rights, made
every cut and re-arm fail.

**Cause.** The API accepted the adapter's IDs, and the adapter failed on a row with another action.

**Fix.** The API rejects a new ID of exactly an attempt's form; one that is stored can be resubmitted. The adapter skips a number whose ID
names another command, which heals stored journals.

**Rejected by reasoning.** Reserving the whole prefix `mavlink-` would break more clients for no gain, since the setpoints' IDs are random.

**Test.** `test_http_client_cannot_take_the_id_of_an_attempt` and `attempt_numbers_skip_the_ids_of_other_commands`. Script:
`mavlink_id_conflict`.

**Cost.** Those IDs get 400.
