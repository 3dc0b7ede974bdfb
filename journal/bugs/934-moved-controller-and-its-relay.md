# A controller that has moved is not heard through its own relay

**Found by.** An independent test with automatic moves.

**Effect.** After a controller's move, the loss of the other controller's machine made both silent. After a restart of the gateway, a fuel cut with a client-chosen ID then got 503.

**Cause.** A process without a key file's ring drew its own key at random. The supervisor derives a ring for the controller and another for its relay, which authenticate each other with that key.

**Fix.** The key derives from the host's.

**Cost.** None.

**Test.** `moved_process_has_one_own_key_that_no_other_host_derives`.
