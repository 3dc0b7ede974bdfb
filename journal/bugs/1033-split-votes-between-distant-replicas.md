# Distant replicas split their votes

An independent test found it: 75 of 109 failovers with a round trip of 0.3 to 0.6 s needed more than one term, for up to 30 s. On the current code, 4 failovers at 0.6 s took 4.5, 5.6, 9.8 and 28.2 s until a command was accepted.

**Cause.** The five random election timeouts span less than two one-way delays. Both survivors asked for a pre-vote before the other's request arrived, both granted it, and each then voted for itself.

**Fix.** A pre-candidate grants no pre-vote to one with an earlier log, or with the same log and a higher index. It repeats its own request instead, since the other may have ignored the first during its lease.
4 failovers then took 4.5 to 5.6 s. Three replicas that start together can still split once, and the random timeouts resolve that.

**Not built.** Timeouts that are staggered by index would slow a failover on a local network, and would rely on the survivors' timers starting together.

**Test.** `distant_survivors_elect_a_leader_in_one_term`.
