# One flipped bit in the header discarded every row

**Found by** a model that tested the operator's procedures.

**How it showed.** After a flip in byte 0, the rebuild kept none of 20 intact commands and none of the events (`damaged_header_salvages_no_rows`).

**Cause.** The rebuild reads through SQLite, which reaches every row through the first page, and refuses a file whose header is wrong.

**Fix.** The rebuild also reads a copy of the file with a new journal's header, and then with its whole first page, and takes the reading with the most intact rows. The second form finds the tables
unless a download has moved their roots, and then the other replicas have the rows.

**Rejected.** A scan of all pages for rows with valid checksums needs no first page at all, but free pages hold the rows of replaced journals, which would come back.

**Tests.** `flipped_bit_in_the_header_of_a_downloaded_journal_loses_no_row`, `damaged_file_is_kept_and_only_intact_rows_carry_over`.

**Cost.** Each rebuild copies the file and scans it three more times. Without space for the copy, it reads the file as it is.
