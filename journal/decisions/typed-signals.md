# Typed signals in the same words

**Problem.** A law had 16 `f32` fields. An `f32` longitude resolves 1.7 m at worst, the median of three gear positions means nothing, and one field without a value, such as
a radar altitude at cruise, discarded the whole sample.

The rules are in docs/signals.md. Only the chosen options were built.

| Question | Choice | Rejected |
|---|---|---|
| The encoding | The same 32-bit words, of which an `f64` takes two. The bus, the votes and the record don't change. | Postcard of the user's type: its size varies, and only the law's own program could select or export it. |
| Selection | One implementation in `f64`, which rounds after each operation on an `f32` field. `f64` has over twice the digits, so that gives the bits of `f32` arithmetic, and the records of earlier releases replay: all 49,118 outputs of six of b92710e's campaign seeds did. | One implementation for each type, or a new revision of selection beside the old ones. |
| An absent value | NaN, `u32::MAX` or `i32::MIN`, which the range check already rejects. | A word of validity bits, which each driver would have to keep consistent with the values. |
| A group's presence | Voted. | Present if any sensor has it: one faulty sensor could then invent a radar altitude of 5 m. |
| An enum | The majority. | The median of the indexes, which can be the faulty sensor's. |

## What went wrong

- The manifest had the safe output as JSON numbers. A word of a negative integer or of an `f64` can be a NaN, which JSON lacks.
- `serde_json` parses an `f64` to within one bit only, so `replay` would take a law with a computed range for another. Its feature `float_roundtrip`
  also changed the gateway's error for a setpoint of 1e99. Two laws' ranges are now compared as `f32`.

See also [retained state, the link's age and the map](retained-state.md), and [48 words and the freighter](freighter.md).
