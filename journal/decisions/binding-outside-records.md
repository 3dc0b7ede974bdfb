# Where a non-repeatable command is bound

**Problem.** In the starting design every command is an input of the frame's record, and two matching votes bind it. A
binding then needs two channels to agree on the samples and the parent as well. With `surfaces` down, nobody tells the
channels the parent; after the first lost sample they differ for good, and a fuel cut is blocked. With all sensors down
there is no record at all. P2 allows neither: two channels, a controller and the command's own actuator must suffice.

**Options.** Certify a second digest inside each vote that covers only (frame, command); or send that statement as its
own message. The first keeps one message type but still ties a binding to the moment of the vote.

**Choice.** A separate `Binding` message. A channel binds as soon as a command is eligible, also in mid-frame, so the
acknowledgement doesn't wait for the next boundary and several commands can execute in one frame. The law doesn't consume
these commands, so the channels' lockstep is untouched. Setpoints do change the law's inputs, and stay in the record.

**Cost.** Commands in the same frame are ordered by receipts and not by frame numbers. A channel doesn't bind a successor
to a frame before its predecessor's execution frame, so a small clock difference can't invert the numbers.
