# Bug 282: a tab with a full storage sent no command

**Found by** a model that tested the console. Undismissed outcomes had filled `sessionStorage`: about 7,300, or 19 refused setpoints to 400 aircraft. A confirmed fuel cut stayed `sending`. 829db40 has it too.

**Cause.** A command is stored before it is sent, and the storage's exception ended the submission.

**Fix.** On a failed write the page halves the number of final outcomes that it stores, until the rest fits. It goes on showing them, and says how many a reload would forget. Open commands are always written, and are sent even if that fails.

**Test.** `test_full_storage_blocks_no_command_and_keeps_the_open_ones`. Script: `full_storage_blocks_fuel_cut`.

**Cost.** A reload of such a tab forgets its oldest final outcomes. The history still has all but the `rejected` ones.
