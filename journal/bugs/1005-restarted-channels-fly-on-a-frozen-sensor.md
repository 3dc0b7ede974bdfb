# Bug 1005: restarted channels flew on a frozen sensor alone

**Found by** an independent test. It is the case that the fix of bug 460 left.

**How it showed.** One sensor was flagged as frozen, the others gave no sample, and two channels restarted in turn. The mode was then `flying`, on the frozen sample.

**Cause.** A channel's memory of flagged samples ends with its process, and it trusted what it didn't know.

**Fix.** A channel that has only ever used one sensor alone votes for no reset until that sample has changed. This needs no storage, so it also covers a restart of the hosts.

**Test.** `restarted_channels_do_not_fly_on_a_frozen_sample_alone`. On real processes the aircraft now holds the safe state, and flies again once the sensor changes.

**Cost.** An aircraft that starts with a single sensor flies one update of that sensor later, and never if it is constant.

**Not covered.** Two frozen sensors and a silent third, after two channels restart. That can't be told from two healthy sensors of constant quantities.

The change passed the model check, the seeds 9100000 to 9104999 and the fixed seeds.
