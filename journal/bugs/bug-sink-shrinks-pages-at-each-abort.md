# Each expired list made the sink's pages smaller

**Found by** an independent model that read the sink.

**Cause.** It took each `ABORTED` for a slow write. A node's restart causes one too, as does a list that takes too long as a whole, which smaller pages only lengthen.

**Fix.** It quarters the page size only if the last page took 30 s to write.

**Test.** `TestSinkGoesOnWithFullPagesAfterARestartOrAnExpiredToken`.
