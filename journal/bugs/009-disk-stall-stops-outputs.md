# Bug 9: a stalled disk and one command stopped every aircraft of the host

**Found by** a model that tested flight.

**Cause.** The serving thread wrote each effect ahead to the checkpoint's file.

**Fix.** The supervisor's shared memory now holds the whole checkpoint, and `/dev/shm` does so on every topology. They and [the
replication](001-release-repeats-after-stale-replica.md) replace that write, and the serving thread writes no file. On a stalled disk a fuel cut
takes effect in time, and only its report waits.

**Test.** `stalled_disks_delay_an_outcome_and_neither_an_output_nor_an_effect`. That runs under virtual time, and still passed when the serving thread was made to open the file again.
`stalled_disk_stops_neither_an_effect_nor_the_outputs` puts a FIFO in the file's place, and then fails. Script: `disk_stall_stops_outputs`.

**Cost.** About 5 KiB more shared memory for each aircraft, and one more encoding of each checkpoint.
