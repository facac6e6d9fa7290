# A frame within a record's value passed as a block

**Found by** an independent model that read the repairs of lost blocks. A test confirmed it.

**Symptom.** A value that does not compress is stored as it is. If it held an encoded block, and the block around it was then damaged, the node could serve the embedded
entries: after a partial repair, a restart or a restore, and in `backup writes`. A full repair verifies the root, and was safe.

**Cause.** After damage, the scan took every offset with a valid checksum for a block.

**Fix.** `blockScan` accepts a run of adjacent frames only if it starts or ends at a known boundary, or if a stored tree node matches the salted leaves of several of its blocks.
All four readers use it.

**Cost.** Without an index, one intact block between a destroyed header and another damaged block has no such evidence. It stays in the file, but only a full repair uses it
(`TestSingleBlockBetweenALostHeaderAndAnotherDamagedBlockIsReadable`).
A start with a damaged active segment hashes the blocks after the damage.

**Test.** `TestFramesWithinAnEntryNeverPassAsBlocks`.
