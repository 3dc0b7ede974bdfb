# Bug 710: an empty gateway denies an aircraft that was added in flight (open)

**How it shows.** A gateway has lost all its journals and its hosts' configurations. Until a host of such an aircraft has answered, a command for it gets 400.

**Cause.** The gateway knows only the base layout, so the number looks like a wrong one.

**Plan, not tried.** It could answer 503 for a number that its machine's fleet file has, and its inventory lacks. A file that is as old as the base layout would still give 400.

**Test.** `test_empty_gateway_denies_no_added_aircraft_before_its_hosts_answer`, an expected failure.
