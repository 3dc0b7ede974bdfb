# 400 aircraft in 8-bit system IDs

**Problem.** Every aircraft was system 1 on its own port. MAVSDK, connected to two ports, saw one system and sent one
`Gripper.release` on both links, and both aircraft dropped their cargo. Numbering the systems fixes that up to 250 aircraft.

| Option past 250 | Consequence |
|---|---|
| Another component ID for each 250 | Needs no state. But MAVSDK's plugins address component 1, so they could not command 150 of 400 aircraft, and `target_component` 0 would still match two. |
| 32-bit system IDs | The `mavlink` crate can write them, but the target field of `COMMAND_LONG` has 8 bits. |
| A free ID for each client, in the order of its connections | After a gateway restart the same ID can name another aircraft. |
| Deny a client that has been heard on both ports | Also denies a script that watches all aircraft and commands one. |
| Repeat the IDs, and deny a command that reaches two ports of one ID | Chosen. |

Signing needs nothing more, since each port has its own key. Without it, the first copy waits 100 ms for the second, so
that neither executes; executing the first would release an arbitrary one of the two. Copies are compared by content and
not by bytes, because a retransmission has another sequence number and may be the only copy that reaches the second port.

**Replicas.** The recent commands were first kept in memory, so copies that reached two replicas both executed. Requiring a
signing key would have excluded MAVSDK's Python API. They are now a replicated value for each system ID, changed by
compare-and-swap, which costs those aircraft's commands one more commit. The source IP address is no longer compared, since
it can differ between a client's links.

**Acknowledgements.** A `COMMAND_ACK` names only the `MAV_CMD`. A denial was sent at once and overtook the `ACCEPTED` of the
command before it, so the client swapped their results. Replies now wait in order for each client and `MAV_CMD`. One queue
for a whole client would hold a fuel cut's acknowledgement behind a cargo release for up to 15 s.
