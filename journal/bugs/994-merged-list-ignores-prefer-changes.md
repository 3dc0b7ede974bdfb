# With several gateways, `Prefer: changes` is ignored (open)

An independent test got neither `version` nor `data_ages_ms` from `GET /v1/aircraft`, so every poll carries the whole fleet.

**Cause.** A version belongs to one replica, and the merge has no version that spans several. `/gateways/INDEX/v1/aircraft` has one.

**Test.** `test_preference_for_changes_gives_a_version`, an expected failure.
