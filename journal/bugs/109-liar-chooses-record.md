# A lying channel can choose among valid records in a repair

**Found by** a reading of the code. This bug stays open. `p1_faulty_channel_does_not_choose_the_record_of_a_frame_under_repair` shows it, and is expected to fail.

**How it shows.** Channel B loses every copy of one sample in a frame, and channel A has it. With a healthy C, A and C certify the record with three samples. If C acts as if it had lost the sample too, B and C certify the
one with two, and the output can differ.

**Why no fix exists.** A, B, the controllers and the lanes receive the same datagrams as in a run in which C is healthy and has really lost the sample. So they must act alike in both. They can take the record with two samples, or
miss the frame; no second channel votes for the other before the deadline. Either differs from the output with a healthy C and no loss, and missing the frame also breaks the promise that one fault costs none. Signatures don't help, since
C's lie is an omission.

The liar's gain is bounded by that argument: every output is one that three healthy channels give under some loss. It can't introduce a value, and it has no choice while the two healthy channels get the same samples in time.
