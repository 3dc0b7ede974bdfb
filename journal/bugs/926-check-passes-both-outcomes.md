# Bug 926: `check` passes a lane that both applied and marked a frame

**Found by** an independent test of the fix of bug 764. About 640 frames had both outcomes, and `check` exited with 0.

**Cause.** That fix discarded the marks of a host to which a lane had returned, which weakened P4.

**Fix.** It is reverted, and bug 764 is open again. Its test now asserts the violation.

**Test.** `p4_host_to_which_a_lane_returns_must_not_mark_frames_that_another_host_applied`.
