# Bug 76: readings did not age without replies

**Found by** a model that tested the console. With the gateway stopped they never became `no data`, and the banner gave a hidden tab's
readings a recent time.

**Cause.** Views rendered only on a reply, and the banner took the time of the first failing poll.

**Fix.** A timer renders the ages, counted from the time of the request. The banner gives the oldest success of all running polls, which
outlives a pause in a hidden tab.

**Test.** `test_readings_age_while_no_reply_arrives` and `test_banner_dates_the_page_by_its_oldest_part`. Scripts: `stale_readings`,
`banner_misdates_readings`.
