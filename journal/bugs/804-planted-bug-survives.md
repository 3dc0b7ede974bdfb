# Bug 804: no test caught the planted bug `old-closure-accepted`

**Found by** a run of the planted bugs.

**Cause.** In its scenario the controllers still hold the receipt, so the command ends as executed with or without the rule.

**Fix.** `closure_of_an_inherited_version_settles_nothing_without_the_probe` gives the gateway only the old closure. With the planted bug the command is `refused`; without it, `unknown`. The product is unchanged.
