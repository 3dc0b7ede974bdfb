# A repeated cancellation of an executed command got 200

An independent test cancelled a command again after its first cancellation had lost the race.

**Cause.** The status was 409 only without `cancel_requested`, which the first had set.

**Fix.** It is also 409 if the command had executed when the request arrived.

**Cost.** None.

**Test.** `repeated_cancellation_of_an_executed_command_gets_409`.
