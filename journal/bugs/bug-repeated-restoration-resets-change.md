# Repeating a restoration reset a changed seal

Suspected by an independent model that tested the import's fixes, and confirmed by a test. `--retry-rejected` restored a retracted move
with its later change. The same command then corrected the move back to the original's seal.

**Cause.** Once the move stood again, the flag meant that the original overrides the change.

**Fix.** A move that replaces a withdrawn copy without a cancellation still counts as restored. To return it to the original's values,
use `nerova container correct`.

**Test.** `TestRepeatedRestorationKeepsALaterChange`.
