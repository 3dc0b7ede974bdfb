# Prefetching a wake-up's working set

**Problem.** Half of a frame's CPU time is user code that would take a sixth of that with warm caches.

**Roofline.** In a process that wakes as cold as the fleet's, 256 dependent loads over 16 pages take 38 to 40 µs, and 3.3 µs after one batch of prefetches.

**Change.** Each process lists the address ranges of its next frame before it waits, and prefetches them when it wakes. That saves 4 to 13% of the CPU time of the frame's processes.
