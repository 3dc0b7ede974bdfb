# Bug 952: the map's test sent 8 MB through the browser's driver

**Found by** repeats beside other load. It is a bug of the test, `test_click_selects_one_of_4000_aircraft`.

**How it showed.** The map stayed at 0 aircraft for 30 s, in 4 of 5 runs on busy cores.

**Cause.** The test answered each poll with Playwright's `route.fulfill`, which encoded 8.3 MB again and passed it through two pipes. That took over the console's request timeout of 3 s, and held up the other requests.
The console then asked again, so no reply ever arrived in time.

**Fix.** A local HTTP server sends the same replies, which are encoded once.
