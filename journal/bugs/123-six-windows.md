# Bug 123: six windows blocked every command

**Found by** a model that tested the clients and connectors. With six visible windows, a confirmed fuel cut never reached the gateway.

**Cause.** Each held an event stream, and a browser opens six connections to a host.

**Fix.** A window that starts its stream announces that on a `BroadcastChannel`, and the others end theirs until they get the focus.

Web Locks would be simpler, but pages served over plain HTTP lack them.

**Test.** `test_six_windows_leave_a_connection_for_a_command`. Scripts: `six_windows_block_console`.

**Cost.** The other windows learn of a change from their polls, up to 1 s later.
