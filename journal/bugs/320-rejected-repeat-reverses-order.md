# Bug 320: a 4xx to a repeated attempt let the console's next command overtake

**Found by** a model that tested the console. The first attempt of an engine restart was delayed, and the second got 400 for a late body. The fuel cut behind it left the tab, and the restart executed after it.

**Cause.** Any 4xx ended the delivery, although the page rightly showed `unknown`.

**Fix.** Only a 4xx to a command's only attempt ends it. After any other, the page repeats the command until it is accepted or has expired.

**Test.** `test_rejection_of_a_repeated_attempt_lets_no_command_overtake_the_first`. Script: `rejected_retry_reverses_order`.

**Cost.** If an attempt gets no reply and the later ones all get 429, the tab's next command waits for up to 10 s. That is another trigger of [bug 321](321-unaccepted-command-holds-fuel-cut.md).
