# Bug 125: Retry in a tab and in its duplicate released twice

**Found by** a model that tested the clients and connectors. The first command was `refused`, and each tab sent a successor.

**Cause.** A successor had a random ID.

**Fix.** Its ID is the old one with a counter, so the gateway makes one command of both. It never sets `is_new_id`, nor does a command that
a page has loaded from storage.

**Test.** In `integrations/browser/test_retries.py`, `test_p2_duplicated_tabs_replace_a_refused_release_by_one_command`. Scripts:
`duplicated_tab_releases_twice`.

**Cost.** During a gap a successor gets 503, like a typed ID.
