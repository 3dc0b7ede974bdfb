# Bug 1006: transfers of a large law state put aircraft into the safe state

**Found by** an independent test.

**How it showed.** With 64,000 bytes of state, a host's pause of 0.3 s put up to 24 aircraft into the safe state at 100 Mbit/s. At 10 Mbit/s, one killed channel did that to one aircraft.

**Cause.** The receiver asked both peers in turn for every missing chunk each 8 to 18 ms, also for those still queued. The healthy channels' votes waited behind them.

**Fix.** The receiver asks one peer for one chunk, and then for a window of 5, plus one for each millisecond of the round trip. The next request follows the last chunk's arrival. After a timeout it asks for a single chunk.
A transfer that expires with a part of the state is repeated with the other peer, after a delay below 4 frames that doubles up to 32. So aircraft that share a link take turns. The messages are unchanged.

**Tests.** `p5_transfer_of_64_kib_of_state_on_a_slow_link_costs_no_frame`, which missed 9 of 10 frames before, and `p5_peer_that_sends_one_chunk_for_each_request_does_not_prevent_a_rejoin`.
On six hosts with shaped links, one run each: one aircraft at 10 Mbit/s and 8 at 33 Mbit/s missed no frame, and 24 at 100 Mbit/s on three busy cores missed 26 in all. None entered the safe state, and every channel rejoined.

**Cost.** A state of 64 KiB takes up to 12 round trips instead of one. It must still arrive within 6 frames: in the harness it does at 5 Mbit/s, and at 4 Mbit/s the channel stays out.

The change passed the model check, the seeds 9100000 to 9104999 and the fixed seeds.
