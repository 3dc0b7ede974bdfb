# Bug 34: powered-off machines blocked the sends to all others

**Found by** a model that tested flight, and another that tested the documented contracts. With five or more machines that did not answer
ARP, healthy aircraft entered the safe state every 3 s, and their commands expired.

**Cause.** Linux queues up to 208 KiB for each unresolved neighbor for 3 s, and charges that to the sending socket. One socket served all
hosts, and `EAGAIN` was discarded.

**Fix.** `DatagramSocket` (crates/runtime/src/socket.rs) abandons a full buffer: it opens a new socket on the same address with
`SO_REUSEPORT`, and repeats the send. A classic BPF program keeps all received datagrams on the first socket. The bus, the devices and the
gateway all send through it. A send that still fails is counted and logged.

**Rejected by reasoning.** A socket for each host needs up to 2,400 descriptors in a gateway. Sending less to silent hosts only raises the
number of dead hosts that it takes, and starts too late. An ephemeral source port would change how aircraft recognize a replica. A connected
second socket takes received datagrams between its bind and its connect, at every replacement.

**Test.** `datagram_that_finds_the_buffer_full_is_sent_from_the_same_address` and
`replacement_takes_no_received_datagram_and_the_address_stays_in_use`. Loopback never fills a buffer, so they inject `EAGAIN`; the scripts
use a real link. Scripts: `dead_hosts_block_sockets`, `powered_off_aircraft_causes_safe_state`, `powered_off_hosts_block_uplink`.

**Cost.** One uncontended lock for each send call. The kernel attaches the program only to an existing group, so for some microseconds after
the first replacement a received datagram can go to the new socket and be lost.
