# A damaged write after a seal was discarded if its end marker was damaged too

**Found by** an independent model that tested the fixes of the company log.

**Symptom.** An idle company acknowledged a write and lost power. With two flipped bytes in that frame and one in the newest end marker of each node,
the record was `NOT_FOUND`.

**Cause.** An invalid marker proved a loss only if the older marker covered the last valid frame. No marker covers a seal, so that never held after an idle
period, nor when one marker covered several frames.

**Fix.** Each block of the marker holds it twice, so a damaged sector loses nothing, not even the digest that verifies a read replica's copy. For the loss
of the whole block, a seal is now flagged in its hard state record, and the rule skips seals.

**Rejected.** Skipping every frame without entries: a torn marker of a vote and a torn next frame would then wait for an operator after a plain power loss.

**Cost.** No further write or sync. Earlier code ignores the copy and the flag.

**Still open.** If the marker's whole block is lost on every node, and the frame's headers are too or the marker also covered an intact frame, the disk
looks as after a plain power loss: `TestWriteThatIsErasedWithItsEndMarkerOnEveryNodeIsDetected`.

**Tests.** `companylog.TestDamageToAWriteAfterASealAndToItsEndMarkerIsDetected`, `TestTornEndMarkerAndTornNextFrameAreNoLoss` and `wal.TestEndMarkerOutlastsAnyOneDamagedSector`.
