# A sensor that tells each channel something else

**Problem.** A sample carries one MAC for each channel. A faulty sensor can send three values, each with only its
receiver's MAC valid. No channel can verify a relayed value, so no two channels ever hold the same inputs, and one sensor
stops the aircraft.

**Options.**

| Option | Cost in a disputed frame | Needs |
|---|---|---|
| Sign every sample | 3 × 25 + 9 × 47 = 500 µs in *every* frame | more CPU than the whole plain UDP pattern (380 µs) |
| Signed samples on request, then vote on signed samples only | the same 500 µs, and two more hops | signing keys in sensors, a second sample format, proofs of equivocation |
| Also vote for the record without each disputed sample | at most 3 more steps of the law | nothing new on the wire |

The primitive costs are measured (`udp-reference --crypto`: sign 24.6 µs, verify 47.3 µs, MAC 0.11 µs); the sums are
arithmetic. The second option was the starting design.

**Choice.** The third. The channels don't need to know *who* lies. If A and B differ on sensor s, then either s or one of
them is faulty, and in both cases the record without s is correct and identical at the healthy ones. Voting for several
records is already safe (`three-channels.md`).

It starts only in repair round 3. A lying channel can invent disputes, but two healthy channels have a certificate by
round 1 unless datagrams are lost, so it gains nothing in a loss-free run. The same fallback drops a setpoint command on
whose eligibility two channels differ, so a command can never cost a frame.
