# Mutation testing of the protocol

**Problem.** The crate had 129 scenarios and 6 unit tests, and each scenario ends with the checker's verdict. Yet with the eight slowest left out, 807 of
2,647 mutants passed. Among them: `SignedCommand::verify_signature`, `Sample::verify_tag` and `Ledger::verify_command` returning true, a binding digest
that covers nothing, `Agreement::has_record_of` returning false, and no check of the envelope. A scenario sees only the outcome, and where two layers
check the same thing it passes without either one.

## Options

| Option | Assessment |
|---|---|
| More scenarios | Each has to defeat the outer checks to reach an inner one, and can hardly hit an exact boundary. The suite already took about 45 core-seconds. |
| The simulator and the model check for each mutant | Not tried: too slow for 3,000 mutants. They have their planted bugs. |
| Unit tests of one process, whose clock and peers the test controls | Chosen. 150 tests take 0.4 s, and test a check on both sides of its boundary. They use private interfaces, so a redesign must update them. |

With the protocol at opt-level 0 a rebuild took 6 core-seconds and the scenarios ran five times slower. At opt-level 1 it took 7, hence the `mutants` profile.

## Runs

cargo-mutants 27.1.0, with one shard on each core.

| Run | Source | Mutants run | Caught | Missed | Timeout | Unviable |
|---|---|---|---:|---:|---:|---:|
| 1 | 9ee11f7 | 2,647 of 2,674; it was stopped before the last 27 | 1,513 | 807 | 114 | 213 |
| 2 | 41660c4, 125 new tests | 781 survivors with the unit tests; 114 timeouts and 411 untested mutants with the scenarios too | 2,172 | 523 | 53 | 234 |
| 3 | 4b4382d, 25 more tests | the 56 survivors that those tests address, with the unit tests | 2,225 | 470 | 53 | 234 |

The counts are cumulative. A result was carried over if the file, the mutation and the text of its line were unchanged, so a mutant that was caught once
was not tried again. Which test caught which mutant was not recorded.

## What survives

A mutant counts as *safety* if it weakens a check of authenticity, a quorum, a deadline, the order of commands, the evidence for a final state or a bound
on memory. A language model assigned the classes by reading the mutated lines. *Liveness, timing or cost* is the class of every survivor that it put in no other.

- Retry intervals, backoffs and the clock's schedule.
- Optimizations of the frame path. The tests pass if a channel never stores its vote as the assumed parent, if `is_partial` is always false, or if
  `LaneView::is_silent` is constant. They assert promises and not message counts, so they would not notice the loss of these.
- The `Hash` implementations by which the model check recognizes a state. An empty one passes this crate's tests.
- Three of the 56 of run 3. One keeps the last frame's tally without starting it, and two treat the sequence number `complete_through` as unknown, which
  only makes the gateway wait.

## Not covered

- The code of run 3 had 48 further mutants, which got the unit tests only: 27 caught, 5 unviable and 16 missed. Those are in the aircraft's phase and the
  hop delay (11), the wait for a partial record (3), the restart of a recovery after a clock jump (1) and the receivers of a setpoint's receipt (1).
- Code after 4b4382d has not been mutated.
- A timeout (80 or 100 s) is no failed assertion. Most of these mutants put a deadline in the past, so that virtual time hardly advances.
