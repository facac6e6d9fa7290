# A second restore ran a shared request again

**Found by:** an independent model that tested the operator's tools.

**Symptom:** A request that a backup held as pending had committed in the lost generation. After a restore from that
backup, the company sent it again by itself, and a container moved twice.

**Cause:** A batch whose number a lost generation had taken got a new number and a new anchor. The next generation
derived another anchor for it, and so took the executed batch for a foreign one.

**Fix:** A displaced batch keeps its anchor, so its content digest identifies it under any number, and a marker is
compared with the whole outbox. Comparing only the transactions was rejected, because two requests can have equal ones.
This changes how a log is applied, so it is version 3 of the company's rules. A restore activates that at once, and a
running company once all its nodes have it. An earlier executable then refuses the company's data, and its audit can
misjudge a displaced batch. A batch that an earlier executable has renumbered is not recognized.

**Test:** `TestLaterGenerationRecognizesABatchThatALostOneHasRenumbered`.
