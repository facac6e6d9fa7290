# `backup writes` omitted the last acknowledged write of a diverged node

**Found by** an independent model that tested the company log.

**Symptom.** A leader was killed just after a write, and returned as diverged. The command did not print that write, and the runbook then deleted its only copy.

**Cause.** The command replayed the log as a restore does, up to the stored commit index. Only a later frame advances that.

**Fix.** It goes on to the log's end, and marks those lines as `uncertain`. A restore still stops, because another leader may have replaced those entries.

**Test.** `companylog.TestReplayCanGoOnWithAnEntryWhoseCommitIsNotStored`.
