# An import guessed what a clock time meant

Found by an independent model that tested the import's fixes. An inspection at 02:10+01:00 overwrote one at 02:10+02:00, and a
cancellation that was issued at 03:00 UTC counted as older than its original of 10:00+08:00.

**Cause.** An equal clock time counted as another `--timezone` unless a move lay between. Issue times with and without an offset were
compared by their clock times.

**Fix.** Only the same row or message is the same move under another offset, and any other is `ambiguous_row`. The search for a move
between is deleted. If two issue times have opposite orders by clock and in the move's zone, the functions decide, and two changes are
`ambiguous_row`. Giving every issue time the offset of `--timezone` was rejected, because earlier releases stored such times without their offsets.

**Cost.** A file that is both edited and read in another zone needs `--retry-rejected`.

**Test.** `TestAmbiguousClockTimesAreNotGuessed`.
