# Two gateways accept one ID for different aircraft (a limit)

**Found by** a model that tested the core under load.

**How it shows.** With two `[[gateway]]` tables, an ID that has executed on aircraft 0 is accepted for aircraft 1, where one gateway would answer 409. Each
aircraft executes it once, so the brief's promise for each actuator holds. `reproductions/operations/second_gateway_accepts_used_id.py` shows it.

**Cause.** Each gateway looks an ID up in its own journal. They share no state, which is their purpose: one's load or loss doesn't touch the other's aircraft.

**Why it has no fix.** To refuse the second use, a gateway must learn before it accepts a typed ID that no other has it. While the gateways are cut off from
each other, or one is down, it can't tell "used there" from "new". It must then either accept, which is this bug, or refuse every typed ID, a fuel cut
included, because of another fleet segment's fault. The brief forbids that. Giving each ID a home gateway by its hash only moves the dependency. Asking the
others when they happen to answer would make the 409 depend on timing, so no client could rely on it.

The same argument covers a shared store of IDs: it is one more party that can be cut off. What is promised for each actuator doesn't depend on the 409, since an
aircraft has one gateway at a time, and `move-data` carries its IDs along.

The manual now says that an ID's scope is one gateway.
