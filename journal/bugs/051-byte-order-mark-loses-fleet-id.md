# A byte-order mark in `fleet.toml.id` loses the fleet ID

**Found by** a model that tested the operator's tools.

**How it showed.** `keygen` for a new secret warned, derived a new ID, and the hosts then refused their own data.

**Cause.** The reader didn't strip the mark, and `keygen` replaced any damaged file by the ID of the current secret, which is right only for the first one.

**Fix.** The mark is stripped, and `keygen` fails for a damaged file.

**Tests.** `id_survives_a_new_secret_and_a_damaged_file_yields_no_other_id` and `keygen_refuses_a_damaged_fleet_id`.

**Cost.** None.
