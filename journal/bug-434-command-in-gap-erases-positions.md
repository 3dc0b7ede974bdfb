# Bug 434: a command that is accepted during a gap erases the fetched commands' positions (open)

**Found by** a model that tested the fixes, with [a load on one gateway](single-gateway-load.md). Commit e265c804 has it too.

**How it showed.** A gateway on an empty disk accepted a generated ID 0.2 s after its start, and gave it `position` 1. That aircraft's 186 earlier commands were then fetched without a position.

**Cause.** A new command's position follows the highest in the journal. `select_fetched_position` drops any fetched one that then contradicts the order of acceptance.

**Why it is open.** DUR-3 accepts a generated ID before the aircraft has answered, so the gateway can't know the next position. A fix must leave `position` null until then, or give up counting from 1. Each
changes the API, and neither has been tried.

**Expected failure.** `command_in_gap_erases_positions`.
