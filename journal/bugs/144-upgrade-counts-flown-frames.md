# Bug 144: an upgrade from 7151f6f counted flown frames as missed

**Found by** a model that tested the operator's procedures. `missed_frame_count` rose by over 1,000 within 133 frames.

**Cause.** The surface's first summary came from the lane's old file, which was last written for a setpoint. Every frame since then counted as missed.

**Fix.** Neither the surface nor a lane counts frames from such a summary, which has epoch 0.

**Test.** `frames_since_a_seed_are_missed_unless_it_is_from_the_file_of_an_earlier_release`. Script: `upgrade_counts_flown_frames_as_missed`.

**Cost.** The downtime of that one upgrade is not counted.
