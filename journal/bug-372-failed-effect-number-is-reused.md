# Bug 372: failed effect number is reused

**Found by** a model that tested the airframe. This bug is **open**, and has a fix left to try. Script: `failed_effect_number_is_reused`.

**How it shows.** The physics fails an effect, and the only onboard host loses power before its sync. The next release takes place, and is `failed`.

**Cause,** by reading. `effect_count` is not adopted, so the next effect has the failed one's number.
