# The cost of the ground path

An idle leader with 4,000 aircraft took 1.0 to 1.7 cores. Its profile was flat: cache misses, allocation and copies.
