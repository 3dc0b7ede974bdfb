# Bug 54: unsigned MAVLink bypassed the tokens

**Found by** a model that read the manual's limits. With tokens required, any local process released cargo over MAVLink.

**Cause.** The adapter never asked whether the gateway requires tokens.

**Fix.** Without a signing key, a supported command is denied once tokens are required. The port checks its cache before it stores anything,
and a replica checks again after a merge with the journal. Telemetry goes on.

**Test.** `test_unsigned_client_gets_only_telemetry_once_tokens_are_required`. Script: `mavlink_bypasses_tokens`.

**Cost.** A deployment with tokens and unsigned MAVLink needs a key. MAVSDK's Python API can't sign, so it can command only a gateway
without tokens.
