# Open: a controller's memory grows once, at a varying time

CI found it: `test_memory_does_not_grow_with_the_commands` saw 120 KiB of growth between command 1,600 and 3,600, and permits 100.

In eight runs of 6,000 commands, sampled every 400, the anonymous memory rose during the first 1,200 commands. It then made one step of 76 to 152 KiB, between command 1,200 and 4,400, and stayed flat.
Four of those runs were of 53720558, so it is no recent regression, and it does not grow with the commands.

The allocation was not traced. The first guess, a hash table that doubles once, was wrong: the controller has none. A buffer that a first backlog or a first read of the log touches would fit.

The test's only assertion is an intermittent expected failure until then, so CI would not notice a real leak.
