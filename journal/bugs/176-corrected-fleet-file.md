# A corrected typing error keeps a host from starting

**Found by** a model that tested the fixes of the operator's tools, in that for [changed layouts](039-changed-layout-starts-blank.md).

**How it showed.** A mistyped gateway host was corrected before any key was used. The real one then waited for good, on intact data.

**Cause.** A host that a later layout lacks counted as outdated, whether or not that layout had flown.

**Fix.** If that layout has witnesses, the host only waits for the others. It starts once all have their data and come from the same generation as
itself.

**Test.** `blank_host_waits_until_every_host_has_its_data_or_the_earlier_layout_never_flew`, and the script `corrected_fleet_file_strands_host`.

**Cost.** That host's first start needs every other host.
