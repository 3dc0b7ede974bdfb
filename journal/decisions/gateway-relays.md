# Reaching the aircraft through a follower

## Problem

With its packets to the onboard machine dropped, the leader still heard heartbeats and so kept leading. In one run it led for 36 s,
and commands went `unknown` with no alert. Its only rule was to resign after 1 s without hearing any aircraft. That rule also
misfired: when the whole fleet was down, each leader resigned before it would report `unreachable`.

## Options

| Option | Result |
|---|---|
| Resign when sends go unanswered | Not built. A leader can't tell its own link from a dead machine, so one dead machine would rotate the leadership for ever. |
| Each replica measures its reach, and the best leads | Not built. A process reports to the replica that last sent to it, so a follower's probe takes its heartbeats away. No replica may reach every machine, either. |
| Send everything through all three | Not built. It triples the traffic, and the reports would scatter over the replicas. |
| Choose a replica for each machine | Chosen. It serves every machine that some replica reaches, and the resignation rule is gone. |

## Design

The leader challenges one process of each machine five times a second, in turn. Links fail by machine, so the cost does not grow with
the aircraft: probing each process of 400 aircraft once a second would add about half to the 10,000 heartbeats. The challenge and its
echo already existed, so the aircraft's side is unchanged.

After five unanswered probes, 100 ms apart, the machine's datagrams go through the next replica, over the connection that carries the
log. The follower can't authenticate what comes back, so it forwards at most 4,096 datagrams after each one that it sent, and relayed
datagrams get only half of the connection's queue. One probe a second still tries the direct link.

A machine that is heard but leaves 20 probes unanswered, through every replica, raises an alert. It is critical if that holds for the whole
aircraft. A single gateway probes for this alone. Every second retry goes to the process that was heard last, since a run of stopped
processes would otherwise look like a failed link.

A relayed datagram has passed the same commit and lease checks as a direct one. A late one is a delayed datagram, which the protocol
tolerates. A lying process can keep its machine on a broken route only if the link has failed too.

`tests/replicas/health.rs` drops each direction in turn, in a private network namespace. The relay's latency between separate machines
has not been measured.
