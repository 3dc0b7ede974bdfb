# Bug 10: with 1% loss, a lost lane cost 2% of the frames

**Found by** a model that tested flight.

**Cause.** An output crossed to the airframe's host in one datagram, and the surface needed both remaining lanes.

**Fix.** A lane's host sends each output in three consecutive ticks. By arithmetic two would leave 200 missed frames in a million, against a target of
30. An acknowledgement would need packets in the other direction, and repeating only after a loss has been seen would pay a frame for each first one.

**Test.** `f3_output_of_two_lanes_moves_the_surface_although_two_of_its_datagrams_are_lost`. Script: `lane_loss_misses_frames`.

**Cost.** Three times the bytes on that link, and a datagram in each tick in place of each frame. An output that was lost moves the surface 10 or 20
ms later. Nothing changes on one host.

**Result.** The script missed 0 of 2,000 frames in each of three runs. The tester had seen 36 to 42.
