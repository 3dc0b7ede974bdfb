# Bug 342: repaired segment lacks receipt

**Found by** a model that tested the core. This bug is **open**, and has a fix left to try. Script: `repaired_segment_lacks_receipt`.

**How it shows.** A log segment is damaged; later the journal and the other controller's disk are lost. An executed setpoint becomes `unknown`.

**Cause,** by reading. The repair counts a record without its outcome as held. A fix that requests those receipts passed its unit test, but the script's gaps then did not end.
