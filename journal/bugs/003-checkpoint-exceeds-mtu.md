# Bug 3: a large checkpoint was not replicated

**Found by** a model that tested flight. On a network without IP fragments, replication stopped after about 110 commands, and a lost disk then undid
the later ones.

**Cause.** A checkpoint of up to 4,096 bytes was one datagram, and nothing acknowledged it.

**Fix.** The connection splits any item above 1,380 bytes, reports too, and the receiver joins the parts. A lost part costs the item, which [the
replication](001-release-repeats-after-stale-replica.md) repeats until it is acknowledged.

**Test.** `large_checkpoint_fits_ethernet_frames_and_arrives_whole_or_not_at_all`. Script: `large_checkpoint_not_replicated`.

**Cost.** About 15 bytes for each part.
