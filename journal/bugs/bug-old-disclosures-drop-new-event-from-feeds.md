# Disclosures of old entries used up the limit on distant grants

**Found by** an independent model that followed up custody leads.

**Symptom.** Of 600 disclosed old entries on the local disk, 88 were `UNAVAILABLE`, and both feeds then lost a new event of that sender.

**Cause.** One limit of 512 reads counted grants and disclosed entries, whether or not they were local.

**Fix.** Local entries are not counted, and disclosures have their own count. For archived grants, see [the next bug](bug-archived-grants-drop-details-from-feeds.md).

**Tests.** `TestLocalGrantsAreReadAtAnyDistance`, `TestDisclosuresDoNotUseTheLimitOnDistantGrants`.
