# Bug 69: a 405 had no body, and `search` missed IDs

**Found by** a model that tested the clients. A model that tested the console saw that an ID with a leading space could not be found either.

**Cause.** The router had no fallback for a wrong method. SQLite's `NOCASE` stops at a NUL, and the search text was always trimmed.

**Fix.** A 405 has an error body. The index is searched up to the first NUL, and each row's ID is compared in full. Leading spaces count if
an ID starts with that text.

**Rejected by reasoning.** Rejecting a NUL would leave the stored IDs wrong, and an ID may be any text.

**Test.** `search_finds_any_id_and_a_wrong_method_gets_an_error_body`. Script: `http_minor_errors`.

**Cost.** One more index look-up for a search with leading spaces.
