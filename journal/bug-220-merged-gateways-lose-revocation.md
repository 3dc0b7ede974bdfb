# Bug 220: merging two gateways revives a revoked token

**Found by** a model that tested the later fixes of the operator's tools. Both gateways had the token, and only the second revoked it. After
`move-data` it released cargo, in 3 of 3 runs.

**Cause,** from reading. `plan_journals` in `layout/transfer.rs` reads only the token files of the first source's gateway.

**Open.** No fix was tried. A plain merge would also give the other gateway's operators this one's aircraft. Scripts:
`merged_gateways_lose_revocation`.
