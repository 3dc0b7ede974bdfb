# A group's command with an invalid value is reported as unknown

**Found by.** A tester.

**Trigger.** `gerrow uplink 0,1 set-heading 400 --id 'turn-{aircraft}'`.

**Effect.** It prints `2 unknown`, says that the commands may have executed, and exits with 3, which tells a script to retry for ever. Without the trigger: one aircraft, or a generated ID, gives exit code 2.

**Cause.** `Member::observe_result` in `src/commands/uplink/group.rs` takes only 409 for a rejection when the ID was given.

**Fix.** A group applies the test of a single aircraft: a 400 is final if the value is outside the action's range.

**Test.** `system-tests/clients/test_group_exit_codes.py`, which failed before the fix.
