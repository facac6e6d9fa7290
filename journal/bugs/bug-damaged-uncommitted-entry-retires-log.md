# Damage to a recent write under load made the whole log unusable

**Found by** the model that fixed [the damaged last write](bug-damaged-last-write-discarded.md), while looking for its other cases.

**Symptom and cause.** Under load, intact frames follow a damaged one before any of them records its entries as committed. A node repaired only entries that it knew
to be committed, so it retired the log, and `nerova node vouch` called it unusable. If that hit a majority, an intact copy on another node did not help.

**Fix.** Such entries are repaired too. A copy counts if the digest of the next intact entry covers it, and it is committed or has that entry's term. An entry before
the damage that has this term is no longer suspected of having been overwritten. If no copy arrives, the node retires the log once it hears a leader.
A vouch ends the log before the damage, so a later frame that overwrites a gap's entries now shortens that gap.

**Rejected.** Dropping everything from the damage on, as a lost tail, would destroy the only copies when each node has lost another write.

**Tests.** `companylog.TestLogsWithDifferentDamageToUncommittedEntriesRepairEachOther` and `TestVouchDropsOnlyTheEntriesFromAnUncommittedOneThatIsDamagedEverywhere`.
