# A stall of an airframe's host puts its aircraft into the safe state

Found by reading, while sizing the airframes' machines for 4,000 aircraft. The design says that the surface takes up to 2.5 s of timely outputs after such a stall.

**How it showed.** 48 aircraft flew on six onboard hosts and one airframe host, whose device process was stopped for 1.2 s. They missed 2,448 frames, 2,208 of them in the safe state.

**Cause.** The outputs wait in the device process's UDP socket, which had the 512 KiB of every onboard process, whatever the number of aircraft. That is 0.3 s of 48 aircraft, and 70 ms of 190. The earlier tests had six.

**Fix.** The socket gets 112 KiB for each airframe of the host. The same run then missed no frame. The kernel still caps the size at `net.core.rmem_max`, which the manual now names.

**Test.** `receive_buffer_holds_a_stall_of_all_airframes_up_to_the_kernels_limit` in `crates/airframe/src/process/io.rs`. It can fail only where `net.core.rmem_max` exceeds 512 KiB.
