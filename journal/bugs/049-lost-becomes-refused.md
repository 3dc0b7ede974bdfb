# A `lost` command of 41f8a46 becomes `refused`

**Found by** a model that tested the operator's procedures.

**How it showed.** After the upgrade and a later loss of the journal, three `lost` releases came back as `refused`.

**Cause.** A row of version 1 has no rejection cause, so the controllers got the outcome `Closed`, which has no binding.

**Fix.** Such a row is sealed as `Rejected`, with its binding, and with the cause that a fetch gave it anyway.

**Test.** `p2_lost_command_of_version_1_stays_lost_after_the_loss_of_the_journal`.

**Cost.** None. A controller that 829db40 has already given `Closed` keeps it, since one final outcome never replaces another.
