# After an offline recovery, repeated files skipped a correction, undid a manual one, or recorded a move twice

**Found by** an independent model that tested the clients. The importing company had rejoined with its private entries, and each import exited with 0.

**Cause.** A move's binding has the values that the import last applied. If its last amendment was lost, the binding took the ledger's values, manual corrections included. If that
amendment was a proposal, it kept all its own, also those of earlier lost corrections. And it never checked whether an entry that it had withdrawn stood again.

**Fix.** If the amendment or its confirmation is lost, each field returns to the last value of the entry that the move's facts, in their order, can have sent. Any later value is
manual, and survives or holds the row as usual. A proposal that is open again is the binding's once more, and so is a withdrawn entry that stands again. A closed
proposal now leaves its position in the binding, since a recovery can lose the corrections before it. No stored format changes.

**A wrong guess.** The move's own facts do not suffice: a reissue under a new number has taken over the entry of the cancelled move, whose facts gave the earlier values.

**Tests.** `TestRepeatedMessagesRestoreWhatARecoveryHasLost` loses every suffix of 120 random histories. `TestManualCorrectionSurvivesTheRecoveryOfALostChange`,
`TestLoadGetsItsNewOperatorAgainAfterARecovery`. In the finder's random histories on real nodes, 32 of 793 containers ended wrong without a held row before the fix, and none of 789 after it.
