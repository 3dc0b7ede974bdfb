# The commands of an unresponsive actuator blocked a fuel cut

**Found by** a model that tested the core under load.

**How it showed.** In the safe state a client sent one heading a second. A fuel cut behind them expired after 6 s (`expiring_setpoints_block_fuel_cut`).

**Cause and fix.** As in [the crash loop](029-crash-loop-blocks-fuel-cut.md): the closure of each expired command cleared the stall, and the same poll renewed all the
others.

**Test.** `closure_of_one_command_does_not_renew_the_others_of_a_stalled_actuator`.

**Cost.** None of its own.
