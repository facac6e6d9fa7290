# The hooks with which rule version 6 extends custody

**Problem.** An import release needs an operator, requirements, clearances and a pickup right. Each must be checked in the same transaction as a move,
and appear in the container's history. `contract/custody` is large already, and an ordinary handoff must not pay for rules that it does not use.

**Design.** New rules are packages below `contract/custody`, since contracts do not import each other. They import only [`contract/custody/extension`](../contract/custody/extension/extension.go). `custody/extension.go` holds the one value
that implements them, so execution, forecasts and queries cannot run different rules. The first rule is the [operator](operator.md).

| Choice | Why |
|---|---|
| One kind and one action, with a subtype and opaque data | Only 8 action codes were free. Moves and outputs can carry data too, for `empty`, `occurred` and violations. |
| A signature goes into the existing proof field | A transaction's cost comes from its presence bits, whatever the rule version. A new costly bit would have changed the cost of old malformed payloads. |
| Custody keeps the operator's two bits | A transfer changes them without a write, and without a read while the operator is the holder or the previous holder. |
| Custody keeps the bitmap of members with requirements | Only an operation without a container changes it, and that already clears the batch's caches. Without the batch contract, as in a forecast, it costs one read. |
| Corrections, retractions, late movements and reversals always call the hook | Their site is not the holder, and they are rare. |
| An offer, a request or a proposal calls it twice | The row of an offer has no room for new fields. The rules can store what they need under the proposal's index. |
| The hooks get copies | A pointer into the execution would move it to the heap for every handoff. |

**A wrong guess.** The top three bits of the movement index looked free. A forecast stores its own indexes there, from 2^46 on, and that number is frozen in
payloads. The column now maps them to its last 2^24 values, which leaves 35 trillion real indexes.

**Measured.** `TestOrdinaryMovesGainNoReadWriteOrByte` records every access of 38 handoffs and movements, with the lengths of all values and outputs. The lists
of versions 5 and 6 are equal, also while another member has a requirement. An operator adds only its pending disclosures. A handoff still allocates nothing.
Decoding and executing one on a fixed state took a median of 0.99 µs both before the change and after it, in 30 runs of each on a busy machine, which ranged from 0.76 to 1.13 µs.
That cannot show a difference below about 5%.

**Equal outcomes.** The 16,145 custody transactions of the frozen outcomes of version 5 give the same entries and state digests under version 6. Only the
reason for a malformed payload can differ. Random histories with corrections, reversals and annulments give equal entries and rows too.

**What a later rule must still add.**

- `extensionRules` is the operator's rules alone. A second rule needs a value that calls both, sets `HasRow` if either needs it, and separates their outputs at an annulment.
- The Python verifier skips the data of a move, and of its output.
- No hook sees a new hold. An authorization that a hold must end needs one.
