# Bug 67: new clients hung under a low limit of open files

**Found by** a model that tested the documented contracts. With a limit of 1,024 and 1,100 streams, a fuel cut got no reply.

**Cause.** The limit of connections ignored the limit of descriptors. Without one, a connection can't be accepted, and so can't be refused.

**Fix.** The server takes as many connections as leave 128 descriptors free, answers further ones with 503, and warns at its start.

**Rejected by reasoning.** Refusing to start would stop deployments that never have that many clients.

**Test.** `connection_beyond_the_limit_of_open_files_gets_503`. Script: `descriptor_limit_hangs_new_clients`.

**Cost.** None with the descriptors for 4,096 connections.

**A second cause.** The script then failed in one run of three with a broken pipe: the refusal closed the socket at once, which reset a client
that was still sending. The latest 32 refused connections are now read for up to 2 s.
