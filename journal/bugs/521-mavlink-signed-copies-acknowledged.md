# Bug 521: separately signed copies each get an acknowledgement

**Found by** a model that tested MAVLink with signing. A client signed a command once for each of three links, with one link ID, and got three `ACCEPTED`. It stays **open** for a run's first frames, and for a fuel cut (bug 526).

**Cause.** A higher timestamp of the same link ID made the frame no duplicate.

**Fix.** An otherwise equal frame at another replica is a copy if its link's run began before the original arrived.

**Test.** `copy_with_its_own_signature_is_ignored_unless_it_can_be_of_a_next_run`. Script: `mavlink_signed_copies_each_acknowledged`.

**Cost.** A client with a counter for each replica gets no answer to an equal request with an equal number within 5 s, as without signing.

**What stays open** (`--first-frame`). On a link that starts after the original, the copy equals a next run's request, timestamp included. Ignoring it would give signed programs [bug 210](210-copy-on-slower-link.md),
whose remedy is to sign. A client that sends the same bytes, or has a link ID for each link, got one acknowledgement.
