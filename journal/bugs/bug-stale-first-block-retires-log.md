# One block with its previous contents retired a whole log

**Found by** an independent model that tested the company log.

**Symptom.** After a power loss, the first block of a recycled segment had its contents from before the recycling. The node retired its log, and
`nerova node vouch` called that log unusable, although the frame's parity covered the block.

**Cause.** `Open` tried the parity only if a file's first header was invalid. The stale header was valid, so the file counted as a free segment.
The tests' model of damage had no block that keeps its previous contents.

**Fix.** The first header counts only if its frame matches its parity block. Otherwise `Open` reads the file, and takes the latest frame at its
start that is valid or repairable. A start thus reads one more frame of each file.

**Test.** `wal.TestAnyOneBlockThatKeepsItsPreviousContentsLosesNothing` reverts each block of each live segment in turn.
