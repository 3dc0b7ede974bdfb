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

## With one channel down

Commit a69e93b made a channel leave a sample out only on both peers' word, because one liar could otherwise keep a healthy sensor out (P1). With a channel
dead, a sensor with two values then cost 100 frames of 100, and the test was changed to expect that.

Channel A sees the same datagrams in two cases: the sensor lies, or its only peer does. It must fly in the first and refuse in the second, so it needs a third party.

| Option | Why not |
|---|---|
| The sensor signs on request | Sensors have no signing key in any released key file. A key made at boot can be equivocated like a sample. |
| A tag for each lane in every sample | 36 bytes and three MACs in every frame, for a double fault. |
| Leave it out for 49 outputs, then miss one | A liar keeps the sensor out for good, and only the checker's threshold is met. |
| A lane attests the sample | Chosen. Lanes don't lie, share a key with each sensor, and are needed for a frame anyway. |

In a conflict with its only peer, after a repair, a channel asks the sensor to send its samples to the lanes too. An attested sample replaces the held one, so two
healthy channels agree whatever the sensor told the lanes. Without an attestation after two hops, the sample may be left out. A healthy sensor is attested from the frame after
the request, so a liar gains one or two outputs.

The first form asked only while the attestation was missing. The sensor's 16 frames then lapsed, and every 17th frame was an output without it. Since the liar
withholds all other frames, that is every output. The request is now repeated for as long as the conflict lasts.

**The second form cost frames under a single fault.** A channel took itself to have one peer until the second report of the frame arrived, and adopted every attestation.
With all channels up, an equivocating sensor then added a competing value for each lane. On six simulated hosts with 1% loss it cost 2,789 of 80,000 frames, against 3
before. The gate of 5,000 seeds did not notice, since it counts violations. Now a peer must be silent for four frames, and an attestation is adopted only then: 3 again.
Ignoring attestations that were not asked for also gave 3, but with a channel down it lost one frame in 17, in which only one of the two channels took the attestation.
