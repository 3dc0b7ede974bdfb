# Bug 1450: a moved channel crashed when it was told to forge

**Found by** the flight of 2,400 aircraft on 300 machines. It is a bug of the fault injector, and 8fe79262 has it too.

**How it showed.** Channels ended 26 times with `this role has a signing key`. Those runs thus had a crash where the scenario asked for a lie.

**Cause.** A Byzantine channel signed each invented command with its own key. Only the base layout gives a channel a signing key, which a healthy one never uses.

**Fix.** A process without such a key invents the signature, as a controller always did. `moved_channel_forges_commands_without_a_signing_key` panics without it.
