# With jitter, followers have no current status

An independent test found this regression of bug 1032's fix: with 28 aircraft and 50 to 150 ms each way, followers answered every `GET /v1/aircraft` with 503.

**Cause.** The status window took any round trip of 75 ms above the shortest for a queue, and stayed at two statuses.

**Fix.** The path from the follower carries no statuses, so the range of its delays measures jitter alone. A round trip may exceed its base by six times that range, up to 450 ms. [Bug 1300](1300-jitter-allowance-hides-a-queue.md) narrowed that.

**What failed.** Three times the range: 400 simulated aircraft still waited 7 s for a status. The difference between consecutive delays underestimates jitter on an ordered connection. A fixed limit above 400 ms is simpler, but was not tried, since it allows a queue of that length on every narrow link.

**Cost.** On a link that is narrow and also has jitter, the queue may delay Raft's messages by that allowance. Jitter only towards the follower still counts as a queue.

**Open.** After a change to a round trip of 300 ms with 1% loss each way, a follower of 28 aircraft answered the first two or three requests with 503, and the rest with 200 (two runs). Without the window, all got 200.

**Test.** `wide_link_with_jitter_carries_every_status`: 400 aircraft get a status every 395 ms, against none in 20 s without the fix.

`long_link_with_loss_towards_the_follower_keeps_every_status_current` is the expected failure.
