# Bug 1276: after a reset, an aircraft flew on a sensor that was known as frozen

**Found by** an independent test of the fix of bug 1005.

**How it showed.** One sensor was stuck and flagged. The other two fell silent, returned for 100 ms, and fell silent again. The aircraft then flew on the stuck sample alone, for 245 frames until the run's end.

**Cause.** A reset starts the sensor selection anew, and 100 ms has fewer than the 10 changes that flag a sensor again. A channel withheld its vote for flagged samples only in the reset's own frame.
And a restarted channel trusted any sample that one record had used beside another.

**Fix.** A channel votes for no record whose only candidates are flagged samples, in any frame. It does vote while another sensor's sample is merely suspect, since the selection can flag the frozen one again only while it runs.
A sample that has not changed since the channel's start is trusted alone only once a second sensor has been constant too.

**Test.** `short_return_of_the_other_sensors_does_not_resume_flight_on_a_frozen_sample`, with and without restarts of the channels. The first attempt still flew 24 frames on the selection's prediction.

**Cost.** None for sensors whose samples change. After the channels' restart, a sensor that returns and repeats its own first sample still makes the frozen one look like a constant quantity.
