# Bug 92: the bridge's MD11 stalled at accepted setpoints

**Found by** a model that tested the engineer's tools. A turn at 3,000 m and 105 m/s ended in the ground.

**Cause.** The clean wing stalls at a lift coefficient of 1.2. That turn needs about 1.15, and level flight at 10,000 m and 140 m/s about 1.3.

**Fix.** The bridge extends the flaps as the dynamic pressure falls, so that the wing carries at most 0.7 in level flight. A lower bank limit in the
law would not have fixed level flight. We first gave only the MD11 flaps, and the new test then stalled the B747 at 10,000 m.

**Test.** `test_model_holds_its_altitude_in_the_steepest_turn_at_the_lowest_airspeed`, at four altitudes for both models. Script:
`md11_stalls_in_envelope`.

**Cost.** More drag at low speed. At the initial setpoints the flaps are up.
