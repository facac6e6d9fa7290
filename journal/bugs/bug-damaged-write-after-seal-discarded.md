# A damaged write after a seal was discarded if its end marker was damaged too

**Found by** an independent model that tested the fixes of the company log.

**Symptom.** An idle company acknowledged a write and lost power. With two flipped bytes in that frame and one in the newest end marker of each node,
the record was `NOT_FOUND`.

**Cause.** An invalid marker proved a loss only if the older marker covered the last valid frame. No marker covers a seal, so that never held after an idle
period, nor when one marker covered several frames.

**Fix.** Each write of the marker stores it in two of three blocks, so a damaged block loses nothing, not even the digest that verifies a read replica's
copy. A first fix held both copies in one block, and a write that was erased with that block passed as torn. For the loss of both blocks, a seal is
flagged in its hard state record, and the rule skips seals.

**Rejected.** Skipping every frame without entries: a torn marker of a vote and a torn next frame would then wait for an operator after a plain power loss.

**Cost.** The marker's one write has 8 KiB instead of 4. Earlier code ignores the copy and the flag.

**Limit.** If both blocks are lost on every node, and the frame's headers are too, the disks equal those before the write.

**Tests.** `companylog.TestDamageToAWriteAfterASealAndToItsEndMarkerIsDetected`, `TestWriteThatIsErasedWithAnyBlockOfTheEndMarkerOnEveryNodeIsDetected`,
`TestTornEndMarkerAndTornNextFrameAreNoLoss` and `wal.TestEndMarkerOutlastsAnyOneDamagedBlock`.
