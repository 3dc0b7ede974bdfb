# Bug 324: on a long link, a console setpoint for 400 aircraft expires in the tab

**Found by** a model that tested the console. This bug stays **open**; `fleet_setpoint_expires_on_long_link` is expected to fail.

**Cause.** Each aircraft takes one request, and three are in flight, since a browser opens six connections to a host. At a round trip of 80 ms, 400 take 10.7 s. The last are `refused`, and shown so.

**What is left to try.** More requests in flight only move the limit, and starve the polls. A request for several aircraft, or a time to live that grows with the group, would remove it. Neither was built.
