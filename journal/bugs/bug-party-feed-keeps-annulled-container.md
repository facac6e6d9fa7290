# A party's feed kept an annulled container

**Found by** an independent model that tested the fixes of feeds and sinks.

**Symptom.** A company that had only retracted its own remark got the container's row, but not its deletion.

**Cause.** An annulment deleted the row only for former holders.

**Fix.** It deletes the row for the parties of every earlier entry that changed it, and for all if there are 100,000 entries or more.
Cost: a feed with `party` reads the container's history once for each annulment.

**Tests.** `TestAnnulmentDeletesTheContainerForTheSenderOfARetraction`.
