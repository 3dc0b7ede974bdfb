# A browser test reloads the URL from before its input

`test_search_finds_an_id_that_starts_with_a_space` failed once in CI: after `fill` and `reload`, the URL had no filter. The console stores the filter at once, but the browser process can acknowledge
the input before it learns the new URL, and then reloads the old one. A loop lost the filter in 3 of 120 reloads, and in 0 of 300 with a script's round trip between the two. Five tests reloaded
directly after an input, and now use `reload_page`.

In the same run, a stalled-disk test found suspended processes. Another test's real-time busy loop ran at that time, outside CI and probably on the same cores, so the overload was real. That test is unchanged.
