# 652: a new group of replicas was `catching_up` for 48 round-trip sequences

A starting replica compared each step of the last 24 hours with each peer, also where the peer had no file. A step is an hour for one
aircraft and 8 s for 4,000, and takes a new connection: three round trips. At a round trip of 0.4 s that was 24 × 2 × 1.2 s = 58 s, and
with 4,000 aircraft 21,600 connections. The first guess, a timeout of 2 s on the reply, was wrong.

A reply now names the peer's next second that is not in a hole of its sparse files (`SEEK_DATA`), and the copy continues there.

The same change of the files' format had two other effects. `gerrow run` did not recognize the checksum in a file's name (653). And a
read error in a file's header was only a warning, also for `backup` and `restore`, which then exited with 0; `restore` likewise ignored a
row that it dropped for lack of space. Both now fail.
