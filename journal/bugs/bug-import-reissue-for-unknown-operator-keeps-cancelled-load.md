# A reissue for an unknown operator kept the cancelled load

Found by an independent model that tested the importer. Both rows were `SKIPPED`, and the first carrier stayed the holder.

**Cause.** The reissue took over the cancelled move's entry, and its operator code was then compared with itself.

**Fix.** It takes over no entry of another operator code unless its own is a known member, so the cancellation proposes the reversal.

**Tests.** `TestLoadsLeaveTheRightHolderOrAHold`.
