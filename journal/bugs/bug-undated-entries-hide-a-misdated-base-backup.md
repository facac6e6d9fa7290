# Undated entries hid that a first base backup was misdated

**Found by** an independent model that read the journal of request ids; a test confirmed it.

**Symptom.** `--until` restored later writes from a first base backup that a slow clock had dated, if 1,000 undated entries followed them.

**Cause.** The check read the last 1,000 private entries. An activation or a restore appends thousands of `REQUEST_IDS` entries, and weave entries have no time either.

**Fix.** It reads back until it has seen 1,000 dated entries, among at most a million.

**Test.** `TestMisdatedFirstBaseBackupIsNoticedBehindManyUndatedEntries`.
