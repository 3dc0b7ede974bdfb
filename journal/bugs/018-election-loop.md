# One large entry caused elections without end

**Found by** a model that tested the gateway.

**How it showed.** 8,000 commands expired together, on links of 30 Mbit/s. After 40 s and 27 elections they were still `queued` (`large_entry_election_loop`).

**Cause.** One pass made one Raft entry of any size. Heartbeats waited behind it on the only connection, and each new leader built the same entry.

**Fix.** Appends have their own connection, and both connections end together. A transaction also ends after 128 writes, at the next change of aircraft, since applying a large one can look like a
stalled disk. The bound alone would not do: one aircraft's writes must stay together and have no bound, and many small entries delay a heartbeat as much as a large one.
The same script now recovers in 2 s with no election.

An append can now arrive after the first message of its sender's next boot, and is then dropped. The replicas' simulation has both connections, so it reorders them.

**Tests.** `heartbeat_overtakes_the_entries_that_its_link_has_not_carried`, `large_pass_is_split_between_aircraft_and_a_datagram_waits_for_the_last_write_of_its_aircraft`.

**Cost.** Twice the connections between replicas, and a protocol that 829db40 does not speak.
