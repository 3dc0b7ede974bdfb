# `gerrow check` reported false violations after restarts on shifted wall clocks

**Found by** a model that attacked the core fixes. 829db40 has it too.

**How it showed.** Hosts restarted every few seconds with other clock offsets. In five of the six records that we kept, the check reported samples that were never sent,
records without votes and second executions. All hosts ran on one machine, so the true alignment was known: sessions were up to 4.6 s off.

**Cause.** A restarted host shows a provisional frame time, from a wall clock, for a second or two. The reader dropped every run of under three blocks, or, if a session had no longer
one, took all its blocks for one frame time at their median. A short session was then placed by its provisional time, which other hosts had shown at another moment.

**Fix.** Every run is a period, except a short excursion from a frame time that then continues. A period that its host left within 5 s is provisional, and counts only after all other evidence.
That alone removed every violation. It left groups that share no frame time up to an hour apart, with the gaps of idle gateway replicas in the wrong place, where they could excuse a true violation.
Sessions of one boot therefore keep the distance that their host's clock gives, and a period of under 5 s can't contradict that clock. A longer one can, since a paused virtual machine's clock stands still.

No clause changed, so the checker's tests of true violations are the same.

| Reader | Violations in six records | Of 701 sessions, over 0.3 s from the median |
|---|---|---|
| Before | 371 | not counted |
| With provisional periods | 0 | 189 |
| And with the host's clock between groups | 0 | 5 |
| And against a short period | 0 | 2 |

**Rejected.** Trusting the blocks' wall clock, which `--clock-offset-ms` does not shift: that would pass the script, and fail on real clocks.

**What stays.** A session that ended before it learned the frame time can still be placed by its provisional one. The two above were 0.5 s and 4.1 s off, and had no part in any output.

**Tests.** The three of `crates/record/src/alignment.rs`; the first has a reboot between all sessions. Script: `check_false_violations_on_shifted_clocks`.

**Cost.** None in flight.
