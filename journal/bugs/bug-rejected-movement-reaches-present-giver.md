# A rejected movement was readable by the present giver

**Found by** an independent model that tested custody.

**Symptom.** A resent movement of an earlier custody was `stale_event`, and the company that had since handed over the container read
it.

**Cause.** The case of the holder's movement preceded that of a predicted rejection. The reference model had the same mistake.

**Fix.** The predicted rejection comes first, for every kind. The model no longer expects that reader.

**Tests.** `TestRejectedOperationReachesOnlyTheCompaniesThatItNames`, `TestViewsAndReadersFollowTheModelOnRandomSequences`.
