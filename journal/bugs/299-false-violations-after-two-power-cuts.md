# `check` reported false violations of P3 after two power cuts

**Found by** a model that tested the core. The cuts destroyed the start of two machines' records, so this is [bug 300](300-setpoints-before-the-first-recorded-output.md),
which has the cause, the fix and the test. Script: `two_power_cuts_false_p3`.
