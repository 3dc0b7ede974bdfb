# What the simulator and the model check found

The design had been through small models, and the code passed its scenario tests and flew 400 aircraft without a
violation. These were still wrong. Each row is a decision about where to fix it.

| Found by | Defect | Fix |
|---|---|---|
| simulator | A stale journal showed a command as `queued`; it had since executed, and was reported `refused` | "never signed" is no proof for an inherited row: it ends as `unknown` |
| model check | Two gateway boots in one frame chose the same fence, and a `refused` command executed | the fence comes from a later frame than the boot's first estimate |
| promise check | After a disk loss, an old ID with a new action got the old action's `executed` | a starting gateway holds unknown IDs until the logs are in; a duplicate needs the same order |
| simulator | A gateway cut off from both controllers timed out and signed an ID that their disks held | it waits for at least one controller, since nothing executes without one |
| simulator | A channel that guessed its parent wrong, or missed a switchover, voted uselessly for ever | it votes again on a new parent; every 16th confirmation goes to the channels |
| simulator | A channel that alone held a command never matched, so its exclusion never ended | evidence expires after 40 frames |
| scenario test | A liar that echoes each prober's time made a cluster of two with every clock, and a cold start never ended | a pair counts only as a majority |
| scenario test | After a second cold start, `surfaces` followed the computers to before its used frames, and waited an hour | it tells them to jump past those frames |
| simulator | Clocks that were *ahead* (an idle actuator's, both controllers') were never noticed: only datagrams from the future were a hint | a delivery outside its window and an old repair request are hints too |
| simulator | `surfaces`, with its clock behind after a partition, applied records from its own future | it refuses a delivery that was sent more than 2 ms ahead |
| simulator | With 4 ms hops and a late sensor no repair fitted the frame | on such a path the channels time the cutoff themselves |

**Pattern.** None was in the 2-of-3 vote. The wrong answers were all in what a restarted gateway believes, and the losses
of redundancy all came from messages that the lean first attempt no longer sends: a process that hears nothing can't learn
that it is wrong. Each saving needs a slow path that tells it.
