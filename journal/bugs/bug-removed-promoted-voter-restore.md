# A removed voter lost entries if it restored a backup from before its promotion

**Found by** an independent model that tested the operator's tools.

**Symptom.** A participant took a backup, was promoted, wrote, and was removed. After a restore it never got the entries between the backup and its removal,
including its own. Every voter refused its certificate.

**Cause.** The restored ledger makes the company dial as a participant. The row of a promoted participant has no CAs, and a removed company is in no
configuration, so the participants' listener had no CA for it.

**Fix.** That listener uses the CAs of the company's last epoch, as the link does. The relay treats it like a removed participant, and serves up to the slot
of its promotion. The company is then a voter in its own ledger, and the link serves it up to its removal.

**Test.** `operations.TestRemovedVoterRestoresABackupFromBeforeItsPromotion`.
