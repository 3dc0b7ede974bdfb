# A release executed after its cancellation

**Found by** two models, which tested the gateway and clients' histories.

**How it showed.** Cargo was released 0.6 to 0.9 s after the cancellation was stored: in the first 1.8 s after a start (`cancelled_release_after_restart`), or with only
the link from the gateway to the actuator cut (`release_after_cancellation`).

**Cause.** Only the actuator was told, and for an inherited command only after the wait. The channels went on binding the signed version until its expiry.

**Fix.** The gateway sends a *withdrawal* of each non-repeatable command that it has given up to the channels, at once and until the command has expired. They then
no longer bind it. Any two channels or the actuator are enough, and whatever can't be reached can't be told. A withdrawal names the sequence
number, so it also covers versions that a forgotten boot signed. An inherited discrete command is closed at once too; the proof still needs the later probe.

**Failed attempts.** The controllers got the withdrawal too, and stopped delivering. In seed 9314 it reached the active one first, and the standby took over with no fault.
They are no longer told. Cancelled setpoints were withdrawn too. Seed 3396 of 5,000 then lost a fuel cut with a time to live of 1.4 s: only a setpoint's execution or expiry releases a
non-repeatable successor, and the withdrawal had removed the first. A sent setpoint can therefore still execute after its cancellation, as the API says.

A withdrawal is not sent for a version that is closed only because its actuator restarted, since that command is signed again under the same number.

A cancellation can still lose the race during its own commit and one trip to the aircraft. Its reply shows the command's state, and only a final state says who won.

**Tests.** `cancellation_of_an_inherited_command_is_sent_during_the_wait` and `withdrawn_command_is_not_bound_and_only_a_setpoint_follows_it_without_a_release`.

**Cost.** Three datagrams for each retry while a rejected command is unexpired, and one look-up in a normally empty set for each binding.
