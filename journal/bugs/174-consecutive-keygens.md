# Several `keygen` runs without a flight replace every machine

**Found by** a model that tested the fixes of the operator's tools, in that for [changed layouts](039-changed-layout-starts-blank.md).

**How it showed.** Three edits each replaced a few machines. None was a move, and a retry released cargo again.

**Cause.** Each layout was compared only with the previous one, as if that had flown. I had noticed this, and wrongly accepted it to keep a second
replacement easy.

**Fix.** A generation continues only if the change survives from each of its layouts. A host also notes the layout of its last start. If the change
survives from that one, the host knows that nothing has to move, and tells the blank ones. So replacing machines one by one, with flights between,
still needs no move.

**Test.** `second_replaced_machine_needs_a_flight_after_the_first`, and the script `consecutive_keygens_execute_again`.

**Cost.** From the second replacement on, the new machine needs the TCP port of one other.
