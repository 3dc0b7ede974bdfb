# Bug 193: `gerrow check` reports false violations after restarts on shifted clocks

**Found by** a model that tested the core's fixes. After restarts of groups of hosts with shifted wall clocks, `check` reported P1, P2 ("executed again") and P3 in 7 of 8
runs on four onboard hosts, and in 1 of 1 on 829db40. The three P2 reports that it read were false: each setpoint was bound to one frame, and recorded at most once by each lane. It
did not read the others, and those runs had no external physics as a witness.

**Open.** The cause is not traced, and no fix was tried. Script: `check_false_violations_on_shifted_clocks`.
