# Bug 434: a command that was accepted during a gap erased the fetched commands' positions (partly fixed)

**Found by** a model that tested the fixes, with [a load on one gateway](../measurements/single-gateway-load.md). Commit e265c804 has it too.

**How it showed.** A gateway on an empty disk accepted a generated ID 0.2 s after its start, and gave it `position` 1. That aircraft's 186 earlier commands were then fetched without a position (`command_in_gap_erases_positions`).

**Cause.** A new command's position follows the highest in the journal. Of two contradicting positions, the journal kept the one that it had stored first.

**Fix.** The earlier command keeps its position, and the later one's becomes null, in a change that the stream shows. A second loss gives the same positions, in any order of the fetch. A command that this journal has accepted and shown as
final never changes. So the leader removes a position from before the fetch when it makes that command final, if a mark or a controller's heartbeat has shown the journal to be stale.

**Wrong guesses.** The first version expected the first records before any such command was final. Under load a refusal won that race, and 369 commands lost their positions (`refusal_in_gap_erases_positions`). The second relied on the marks
alone, and failed 9 of 12 runs: one chain's closure can be answered before another's mark.

**Rejected.** Renumbering the later command would show two numbers for it, and a [misjudged pair](432-fetched-commands-lose-position.md) would shift every successor. A null position until the gap closes would change each early command's
position after every ordinary restart too.

**What has no fix.** DUR-3 accepts a generated ID before the aircraft has answered. In a new fleet its position must be 1, and after a loss it must not be, with the same inputs. One of two commands that were shown with one position has to lose it.
A fuel cut can't wait for a silent controller, so it can also be final before the contradiction is known.

**Tests.** `open_command_of_the_gap_gives_up_its_position…`, `second_loss_gives_the_same_positions…`, `command_that_becomes_final_without_its_provisional_position…`. `fetched_command_has_no_position_above_one…` required this bug, and now has a final command.

**Expected failure.** `command_of_the_gap_keeps_its_position`.
