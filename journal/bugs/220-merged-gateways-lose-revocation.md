# Bug 220: merging two gateways revives a revoked token

**Found by** a model that tested the later fixes of the operator's tools. Both gateways had the token, and only the second revoked it. After
`move-data` it released cargo, in 3 of 3 runs.

**Cause.** The token files were a by-product of choosing a journal: only those beside the first source's gateway counted. For the same reason
`--allow-missing` copied none if the journals were lost, and a gateway on loopback then needed no token.

**Fix.** A gateway gets the union of the token files of every machine of every gateway that has served one of its aircraft, by the stored layout and by
the journals' rows. A revocation wins. A gateway that has only new aircraft gets those of the old gateway with its number, or of the last.

The union also gives one gateway's operators the other's aircraft. A token has no narrower scope than its gateway, and the alternative, an intersection,
would leave an aircraft with nobody who may cut its fuel. Gateways that exchange no aircraft keep their own operators.

**Test.** `gateway_gets_the_operators_and_revocations_of_each_gateway_whose_aircraft_it_takes`, and the script `merged_gateways_lose_revocation`.

**Cost.** None. An operator whom an editor has deleted from a single gateway's file has no revocation there, so another gateway's copy still counts.
