# The record's tools took a tail number for its former aircraft

A tester found it on real processes. After `gerrow apply` had passed a tail number to aircraft 1, `explain` and `export` gave aircraft 0 for it, without a warning.

**Cause.** The manifest has the tail numbers of the fleet file at the host's start.

**Fix.** Each gateway replica writes every tail number that its journal has or had to `tail-numbers.json`, and its supervisor adds those to the manifest within a second. A manifest also keeps those of the host's earlier starts.
The tools take a tail number only if one aircraft ever had it, and if the directory of each replica of its gateway is given. A tail number that `gerrow apply` has added now works at once.

**Rejected.** An event could date each change, but earlier releases can't read a new event, and a look-up would have to read every aircraft's record.

**Cost.** The manifest has one more optional field. A tail number that has had two holders, or a record without a replica's directory, needs the aircraft's number.

**Limit.** The required replicas are those of the base layout. If all have been replaced since, only the new ones' directories have the later changes, and nothing asks for them (bug 1285). Records of earlier releases lack the history.

**Tests.** Both of `test_reassigned_tail_numbers.py`.
