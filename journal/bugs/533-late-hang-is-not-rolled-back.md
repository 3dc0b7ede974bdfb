# Bug 533: a law that hung 2.9 s after each reset got no rollback

**Found by** a model that tested the fix for [bug 261](261-law-fails-just-after-each-reset.md) (`late_hang_is_not_rolled_back`).

**Cause.** A channel forgot its failures if the next reset came over 160 frames after the last. That included the hang's detection and the restart.

**Fix.** The 160 frames bound only the law's calls. The next reset may come as many frames later.

**Test.** `hang_at_the_end_of_the_longest_run_counts_after_the_restart`.
