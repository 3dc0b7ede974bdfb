# After a transfer, a command's `event_id` can go back (open)

**Found by.** One short `changes` campaign of the promise check, as a violation of `api.durability`.

**Effect.** Two seconds after a transfer, a replica of the old gateway answered a retry with the new gateway's `event_id`, and then a look-up with its own, lower one. Both replies were `executed`, with four stages.

**Cause, by reading.** A retry goes to the aircraft's gateway, and a look-up prefers the own journal's final row. Each journal has its own event IDs. The check excuses that only if the two requests span a transfer.
