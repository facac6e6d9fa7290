# A participant stayed throttled after its quota was raised

**Found by** an independent model that tested the ordering between companies.

**How it showed.** It refused shared writes for 115 s, the time that the old quota needed.

**Cause.** The node kept its debt as a time, and reset it only with an epoch. A change of a participant's row starts none.

**Fix.** The debt is converted when the quota changes. The stored debt names its quota, and is ignored under another.

**Tests.** `admission.TestRaisedQuotaOfAParticipantCoversItsDebtSooner`.
