# A test asks a gateway that is still adopting a replacement

`test_other_gateway_follows_a_replacement` failed once in CI. Its `transfer` came directly after the other gateway's replicas had logged the replacement, and got 503 with "nothing has changed":
one of them did not yet accept the new machine. That is by the logs; it was not reproduced. The test now repeats the request after a 503, and then requires the same refusal as before.
