# A gap was waivable while its controllers were only unheard

**Found by** two models, which tested the clients and the operator's tools.

**How it showed.** With both controllers' datagrams dropped and the journal lost, the status advised a waiver. `waive` exited with 0 and left a gap, and a retry
released the cargo again although both logs were intact (`waiver_with_unread_controllers`).

**Cause.** Any missing record without progress for 3 s was waivable. Silence counted as the answer "I don't have it".

**Fix.** A controller now answers a request for records that it lacks with an empty page. A missing record is waivable only while both controllers have kept answering
for 1 s since the last progress. Otherwise the gap says that a controller does not answer, and a waiver gets 409. Reading their heads once would not have been enough:
a link can fail during the fetch, in either direction. The gap of a blank device, which stands for no known record and exists for a controller that stays dead, needs the
other one to have been read. So a waiver that succeeds leaves no gap.

**Test.** `record_counts_as_missing_only_while_both_controllers_say_so`.

**Cost.** Records that are really lost can't be waived while a controller is down. It must be started, on an empty disk if need be. Generated IDs work meanwhile.
