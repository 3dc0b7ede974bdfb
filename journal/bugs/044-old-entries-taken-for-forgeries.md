# After a new secret or with fewer lanes, the controllers' logs refill no journal

**Found by** a model that tested the operator's procedures.

**How it showed.** After a change of the secret, or from three lanes to one, a restored or replaced journal kept a gap although both controllers had every
record. The advised waiver then released cargo again.

**Cause.** The gateway took each entry with an old signature, or with a receipt of lane 1 or 2, for a forgery, and ignored its sender for 1 s.

**Fix** (`uplink/unverified.rs`). The gateway keeps the entries that it can't verify, for each controller.

- If both send the same record with the same outcome, it is true, since at most one lies.
- If the recovery has made no progress for 2 s, one controller's record is imported without its outcome, provided that its digest is a missing mark. Its
  ID is then known to be used, and never executes again. The command is `unknown` until its device confirms it, or both controllers agree.

| Option | Result |
|---|---|
| Keep the old verification keys | Not built: a secret is replaced because somebody may have it. |
| Seal all records again after a change | Not built: it leaves a window, and does nothing if the journal is lost together with the secret. |
| Accept receipts of all three lanes | Not built: a one-lane key ring has no keys for them, and it fixes only half of the bug. |

**Test.** `entries_of_an_earlier_secret_count_if_both_controllers_agree_and_else_only_by_their_digest`.

**Cost.** Up to 512 entries in memory for each controller. With one controller, an outcome from before the change can be `unknown` where a verified
receipt would have settled it. Nothing changes for entries that verify.
