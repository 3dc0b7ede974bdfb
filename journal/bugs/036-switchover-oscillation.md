# One lane's controllers switched over in every frame

**Found by** a model that tested the clients.

**How it showed.** After a kill or a pause, a one-lane aircraft stored 50 switchovers a second without end, and then lost events (`switchover_oscillation`).

**Cause.** The controller with the older run of deliveries is active, and with one lane only it gets votes. After the deliveries "A, B, A", B took over with a run that had already
ended, since it had had no votes in that frame. Its next delivery began the younger run, which gave the role back.

**Fix.** The run of the controller that takes over includes the frame of the switchover.

| Rejected | Why |
|---|---|
| Rank a controller last if it has not delivered in the latest frame | The lane announces a frame at its first delivery, when the other controller's may still come. |
| Let the active controller's run survive one missed frame | One that fails every few frames would keep the role, and cost a repair each time. |

**Test.** `f2_switchovers_end_after_any_deliveries_once_only_the_active_controller_gets_votes` tries all 4,096 histories of six frames.

**Cost.** If the controller that takes over is dead, it loses the role one frame later. Both controllers get votes in that frame, since it follows a repair.
