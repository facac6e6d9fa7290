# A reissue kept the values of the cancelled report

Found by an independent model that tested the last fixes. A cancellation and its reissue in one file left the old damage remark, or were `superseded`.

**Cause.** The two run as one correction, which was planned from the latest report alone, as if that were a repeated original.

**Fix.** The plan looks at all reports of the move. An original after a cancellation removes the fields that it omits, and may restore a former value.
The record also keeps a late report that adds nothing, because a late cancellation and a late original can together be a reissue. We did not send
a withdrawal and a new move instead, since a transfer would then need the other party's confirmation twice.

**Tests.** `TestReissuesAndChangesBack`, `TestAmendedMovesEqualTheTruth`.
