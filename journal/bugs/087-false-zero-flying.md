# A gateway's restart showed "0 of N flying"

**Found by** a model that tested the console.

**How it showed.** For 0.9 to 1.8 s after each start of the gateway, flying aircraft were `starting` and "not yet flying" (`false_zero_flying`).

**Cause.** One mode stood both for an aircraft that has not flown and for one that the gateway has not yet heard, or caught up with.

**Fix.** The second is now `connecting`, with a warning that names the gateway. While any aircraft is `connecting`, the console counts those in place of the flying ones.

| Rejected | Why |
|---|---|
| Show `flying` from the first report | Programs wait for `flying` before they submit, and a typed ID would then wait for the catch-up. |
| Answer 503 until then | It hides the gaps and the processes' health exactly while a start goes wrong, and one unheard aircraft would fail the whole list. |

**Tests.** The two tests of the modes at a start in `crates/protocol/src/uplink/tests/monitor.rs`, which had expected `starting` in these cases.

**Cost.** A program that lists all modes must know the new one.
