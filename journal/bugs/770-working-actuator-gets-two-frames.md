# A working actuator's command is lost behind the setpoints of a surface with one lane

**Found by.** The campaigns `overlapping` and `restarts`, in about 1 of 17,000 commands.

**Effect.** While two or three lanes were down, an engine restart could be bound only in its last 1 or 2 frames, and ended as `lost`.

**Cause.** The third lane still read the surface's mark, so the surface counted as answering. If another actuator's command stalled first and a fuel cut waited, a setpoint's successor got 3 frames after its deadline,
of which the release takes 2. That case gives the campaigns' symptom under virtual time; their records were not replayed.

**Fix.** The surface answers only through a majority of its lanes. Its setpoints then share one deadline, and their successors get 8 frames.
`change_frames = HANDOVER_FRAMES` was not used, since it gives up the fuel cut's bound behind a second actuator that answers. 400 random queues with only the lanes down lost no command to a short turn.

**Cost.** None. What stays: ahead of a fuel cut and behind a stall, a command that is slower than its turn looks like one of a dead actuator, and is lost.

**Test.** `p2_slow_actuator_gets_its_execution_window_behind_the_setpoints_of_a_surface_with_one_lane_left`. The campaigns were not repeated.

**Why that stays.** Until its turn ends, a slow actuator can't be told from one that answers and executes nothing. A whole execution window for each would add 0.16 s for each command to the fuel cut's wait.
`p2_slow_actuator_loses_no_command_between_a_stall_and_a_fuel_cut` is the expected failure.
