# A gateway that may have forgotten

The fence and the import that this entry describes were replaced; see [short-expiry.md](short-expiry.md) and [id-memory.md](id-memory.md).
Commit 41f8a46 has them.

**Problem.** A gateway that starts on a stale or empty journal may have signed commands that it no longer knows. It must
not reuse their numbers, let them run after newer commands, or sign their IDs again.

**Numbers.** "Above the actuators' highest" misses commands that are signed and still in flight, and can't be learned from
a dead actuator. Numbers now start at 1,024 times the current frame. The frame comes from heartbeats that answered this
boot's challenge, so it is later than anything an earlier boot knew.

**Closing the forgotten.** The first version fenced only the range between the journal's last number and the new start,
to spare the known commands in flight. That is wrong: boot 2 fences three of four actuators, signs a command and stops;
boot 3 has a good journal, fences only above that command, and a command of boot 1 is still open at the fourth actuator.
The fence now closes *everything* below it, and known commands get 2 s to finish first.

**Importing logs.** For the same reason the imported entries are journaled together and not as they arrive: a crash after
importing number 100 from one actuator would hide number 50 at another from the next start.

**`refused` needs the log.** "Never signed" is a claim about all boots. Until the target actuator's log is imported, a
command that can't be sent is `unknown`.

**Cost.** With an actuator unreachable at the gateway's start, forgotten commands can only be waited out. The wait is the
longest allowed time to live, which is why that is 120 s and not more.

**Two boots in one frame.** The model check found that two boots within 20 ms, the second on a stale journal, drew the
same fence. The first boot's command stayed open, and executed after the second had reported `refused`. The fence now
comes from a frame above the boot's lowest estimate, which costs at most 20 ms at a start.

**An old ID with another body.** The independent promise check restarted the gateway empty while one actuator was paused,
and submitted `cut-fuel-valve` under the ID of an executed `release-cargo`. The gateway accepted it, the import then
replaced the order in its row, and the client saw `executed`. The same window let an ID execute on a second aircraft.

| Option | Result |
|---|---|
| 503 for unknown IDs until the import is complete | Not built: every client needs a retry loop, and one dead actuator stops the fleet's commands. |
| Only refuse the queued order at the import | Leaves the second aircraft open, and answers 200 where 409 is promised. |
| Hold unknown IDs until all imports are durable, for at most 5 s, and refuse at a later import | Chosen. A restart with a dead actuator anywhere delays new commands by up to 5 s. |

The root cause was that three places took an equal ID for an equal command. A row now never changes its order, the import
matches by order, and an actuator answers `Duplicate` only for the same order. The checker had the same blind spot, and
now compares an acknowledged order with the one that executed.
