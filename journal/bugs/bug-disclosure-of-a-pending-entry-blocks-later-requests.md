# A prefix owner's disclosure of an entry that it still awaited blocked its later requests

**Found by** an independent model that tested the custody fixes.

**Symptom.** Under rule version 5, the sender of the entry was down. The owner's pending request with that disclosure was retried for 30 s
and then dropped as a whole, and its later requests for those containers waited.

**Cause.** The preparation treated a pending key like an unreadable archive, which is a reason to retry.

**Fix.** Such a disclosure is rejected as `not_disclosable`, and the rest of its request runs.

**Tests.** `TestPrefixOwnerGetsTheKeyAfterTheCommit`.
