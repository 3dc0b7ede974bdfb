# Bug 202: a duplicated tab cut the fuel after the operator's restart

**Found by** a model that tested the console's fixes. Cut, cut again, duplicate the tab, restart in the first. The copy sent the successor
last. 829db40 did not.

**Cause.** The fix of [bug 72](072-console-order.md) resumed a stored retry, and a copy never learns of the other tab's later commands.

**Fix.** A page that loads resumes only the IDs that were already issued, and sends no successor by itself.

**Test.** In `integrations/browser/test_retries.py`, `test_p3_copy_of_a_tab_sends_no_successor_by_itself`. Scripts:
`duplicated_tab_cuts_after_restart`.

**Cost.** After a reload, a retry has to be confirmed again, as in 829db40.
