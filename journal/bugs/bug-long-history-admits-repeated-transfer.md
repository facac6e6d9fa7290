# A long history admitted a repeated transfer

**Found by** an independent model that followed up the leads of the custody test.

**Symptom.** After 100,000 later entries, a copy committed.

**Cause.** A search that reached its limit counted as one that had found nothing.

**Fix.** A first walk keeps no entry, and looks for the report's time. Only if it finds that, the history is projected, and the limit
then refuses the report and asks for `expected_version`. Refusing at once would let a former holder's remarks stop true reports.

**Tests.** `TestLongHistoryAdmitsNewTransfersButNoCopy`.
