# Bug 341: a controller was `healthy` while its log lacked thousands of records

**Found by** a model that tested the core.

**How it showed.** The gateway and a controller started together on empty disks. The fleet was healthy before the refill had ended, and two further disk losses then lost 3,617 of 12,001 commands (`incomplete_controller_reported_healthy`).

**Cause.** A controller's log was compared with the journal only at its start or return. An empty log equals an empty journal, and the catch-up then ended for good. It did so too if the scrub had not yet reached a damaged segment.

**Fix.** A merge of forgotten records begins a new catch-up for both controllers. An empty answer ends none while the journal itself still awaits records. A finished catch-up is reopened when the controller asks for a parent that the
journal has, at or below the heads of that catch-up. A datagram that is lost later concerns a higher record, so it changes no health.

**Failed attempt.** Beginning a catch-up when a controller asked for a second page left it `healthy` until then, and for the whole of a shorter refill. `lacks_parents` alone would flap under packet loss, and stay set after a waiver.

Damage that the scrub had not yet read was [bug 501](501-controller-healthy-before-scrub.md).

**Tests.** `p2_controller_that_starts_with_an_empty_journal_is_healthy_only_after_its_refill` and `p2_controller_is_starting_while_it_refills_an_old_segment`.

**Cost.** After a merge, an intact controller is `starting` until its next heartbeat shows that record, for up to 0.4 s and a ground round trip.
