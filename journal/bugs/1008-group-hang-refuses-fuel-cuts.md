# A group setpoint that hangs the law gets fuel cuts refused

**Found by.** An independent test of b92710e, with 24 aircraft on two cores.

**Effect.** The setpoints were refused after 6 to 7 s, and 19 to 24 of the 24 fuel cuts behind them were `refused`.

**Cause.** A hang needs 0.1 s of the process's own CPU time, and 36 looping channels share a core. Meanwhile the gateway hears no second channel, and refuses unsigned commands after 1 s (P5).

**It is open.** Both rules are unchanged; the trigger was not repeated. By calculation, a restart within 1 s needs a limit of about 10 ms, which a healthy channel's recomputation can reach on a saturated core.
Exempting the cut from the refusal contradicts P5.
