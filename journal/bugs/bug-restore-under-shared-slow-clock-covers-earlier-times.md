# A restore that started under a shared slow clock answered for earlier times

**Found by** an independent model that tested the fixes of the continuous backup.

**Symptom.** A restored node and its directory archive started 2 hours behind. `--until` for a time before the loss of the site then gave the restored ledger, with later writes.

**Cause.** The new timeline's start counted as misdated only if the store's time contradicted it.

**Fix.** If the target precedes the end of a timeline that the selected one supersedes, the restore asks for `--timeline`, whatever the store says.

**Cost.** So it does after a restore whose predecessor ended under a shared fast clock, until that false time.

**Test.** `TestRestoreThatStartsUnderASharedSlowClockGivesNoEarlierTime`.
