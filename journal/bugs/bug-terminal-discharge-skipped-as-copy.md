# A terminal's own discharge was skipped as a copy

Found by an independent model that tested the import's fixes. The carrier had recorded that discharge as its movement,
and stayed the holder.

**Cause.** The terminal had delivered the container to the carrier, and so counted as a receiver of copies for the
whole custody.

**Fix.** A delivery does not count if it went to the operator or the prefix owner, or if a discharge follows another
kind of arrival. A CSV row is then `ambiguous_row`. A COARRI waits for the missing load like any other discharge,
instead of being rejected. Both commit with `--retry-rejected`.

**Test.** `TestWithdrawnAndForeignMovesLeaveTheCorrectHolder`.
