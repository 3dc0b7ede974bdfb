# At the limit of connections, a fuel cut for a group or a tail number is not sent

**Found by.** An independent test.

**Effect.** With every connection an event stream, `gerrow uplink all` and `gerrow uplink N412GF` exited with 2.

**Cause.** The reserved connections did not serve the reads that those need first: the roster, an aircraft by its tail number, and the paths below `/gateways/INDEX`.

**Fix.** They serve those too.

**Cost.** A client that polls one aircraft by its tail number also uses the reserve, for one request at a time.

**Test.** `reserve_serves_every_request_of_an_uplink_and_no_stream_or_list`.
