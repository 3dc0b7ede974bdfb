# Bug 441: a discrete actuator that could not reach its device stayed healthy

**Found by** a model that tested the core under faults. A fuel cut was `unknown`, with no critical alert.

**Cause.** The actuator's heartbeat said nothing about its device.

**Fix.** It already queries the device twice a second. After 40 requests without a reply, about 2.8 s, its heartbeat says so, and it is `faulty`. Only the status reads that.

**Test.** `device_is_silent_after_about_3_s_of_requests_until_it_replies`. Script: `unreachable_device_reported_healthy`.

**Cost.** Part of wire version 5.
