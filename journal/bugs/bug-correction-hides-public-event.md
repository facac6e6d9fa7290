# A correction hid a public event

**Found by** an independent model that tested the freight functions.

**Symptom.** The correction of a public gate-in was encrypted for its sender alone, so the event left every other company's
history and feed.

**Cause.** The readers of a correction were copied from the entry's grant, and a public entry has none.

**Fix.** With the default visibility, the correction of an entry with public details is public. An entry without details does not
count as public, and neither does one of rule version 1, whose sender had no choice.

**Tests.** `TestOperationsArePreparedForTheStateInWhichTheyRun`.
