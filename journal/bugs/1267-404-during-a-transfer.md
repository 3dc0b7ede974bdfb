# During a transfer, a request for the aircraft gets 404

**Found by.** An independent test.

**Effect.** `gerrow uplink` with a tail number gave a fuel cut up 36 times in 12 transfers: "aircraft 0 has moved to gateway 1 (HTTP 404)".

**Cause.** A replica forwards by a list of up to 250 ms ago, and passed on the old gateway's 404 as the fleet's answer.

**Fix.** That reply becomes 503, which clients retry. A path below `/gateways/INDEX` keeps the 404, by which a group command skips that gateway.

**Cost.** The forwarder recognizes the reply by its text.

**Test.** `only_a_departure_to_an_existing_gateway_becomes_503` covers the conversion. The race has no deterministic test.
