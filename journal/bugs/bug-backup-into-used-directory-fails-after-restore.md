# After a restore, a directory with a newer backup took no more backups

**Found by:** an independent model that tested the operator's tools.

**Symptom:** `backup create` reported that no copy of a segment had an intact block, although all nodes had one.

**Cause:** The segment was rebuilt from the directory's own blocks first. Those of the lost generation end where no
block of the nodes begins, and only a wrong root made the rebuild try another order of the copies.

**Fix:** A missing block after the first also does. A rebuild that cannot succeed now reads its copies several times.

**Test:** `TestRepairSkipsACopyWhoseBlocksNoOtherCopyContinues`.
