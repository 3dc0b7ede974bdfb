# Addresses that change

**Problem.** Addresses were arguments of each process. When any name began to resolve, every supervisor restarted its device process and its gateway replica at once, which put aircraft into the safe state (bug 620).
A host also waited for every name before it started anything, never looked a name up again, and could not start with Debian's `/etc/hosts` (624).

**Choice.** A process knows a named host by a constant alias in 0.0.0.0/8. Each send reads that host's address from a table in shared memory, which the supervisor writes.

| Question | Options | Chosen, and why |
|---|---|---|
| How does a process learn an address? | a mailbox for each kind of process, as onboard processes had; a new address type; aliases | Aliases. The gateway's routes and the devices' connections are keyed by address, and need no change when the key is constant. A fleet of IPv4 addresses has no table. |
| When is a new address used? | at once; once the host answers there with its keys | Once it answers. Repeated lookups would otherwise let one wrong zone file stop every aircraft, which was impossible before. |
| A host's own address | bind 0.0.0.0; bind the name's address | The name's address. With the wildcard, the kernel chooses the source address, and on a machine with several, the peers' filters drop the replies. It would also open the API on every interface. The price: a host that loses its own address restarts its processes, which are cut off by then. |
| The own name resolves to 127.0.1.1. | query DNS directly; take the source address of the route to a peer | The route. It needs no resolver library, and works without DNS. |
| The name server is down at a boot. | wait; store the addresses | Store them. A lookup of the own name is preferred for 250 ms, or a host that was renumbered while it was off would start on its old address. |

**Replaced machines (bugs 603 and 604).** Keys derived from the secret and a host's index, so a replaced machine kept its successor's keys, and a resized fleet gave one machine two channels' keys.
Putting the hosts' names into the configuration's hash would have stopped only honest machines. Instead, every key that two processes or two hosts share now derives from the layout's generation too.
Stored data carries only signatures, and seals under a process's own key, so it stays valid.

A machine that is replaced under its own name has the same keys. A replica therefore believes only the process that it reaches at the peer's address. Comparing source addresses would have broken tunnels.

**Left.** A former gateway machine still has the key that signs commands, although no process accepts its datagrams. Two replicas that were removed in one change can elect a leader between themselves, which reaches no aircraft.

## Exact rules and limits

- **A name resolves to another address.** That is used once the machine answers there on its status port, with its keys. Until then the log says so. To skip the check, delete `addresses.toml` before a start.
- **A machine's own name resolves to loopback, as in Debian's `/etc/hosts`.** It uses the source address of its route to another machine.
- **A machine loses its own address, and its name resolves to a new one.** Its processes are cut off, so it starts them again on the new address. If it keeps the old address, it uses the new one from its next start.
