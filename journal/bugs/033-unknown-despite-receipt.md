# A command stayed `unknown` although both controllers had its receipt

**Found by** a model that tested the gateway.

**How it showed.** The device lost its memory, and the controllers were down for the next 20 s. They returned with the receipt, and nobody asked for it
(`unknown_despite_controller_receipt`).

**Cause.** After the actuator's "I can't know", the controllers were asked 100 times, whether or not they ran.

**Fix.** After those the gateway goes on asking every 2 s. Asking again only at a controller's return would miss one that is heard and can't be reached.

**Test.** `controllers_are_still_asked_long_after_the_actuator_has_lost_the_outcome`.

**Cost.** Three datagrams every 2 s for each such command, and at most 200 inquiries a second for an aircraft.
