# Many archived grants made the feeds pass events without details

**Found by** an independent model that followed up custody leads.

**Symptom.** After 512 archived grants of one sender in 10 minutes, the feeds passed its further events as `UNAVAILABLE`, for good.

**Cause.** The limit that keeps a dishonest sender from causing one archive read for each entry also counted true grants. An honest sender has many
under 0.4.0, or with requests that stay pending for 2 million entries.

**Fix.** A feed reads every grant that exists, and counts only references to an entry without a grant of that sender, up to 1,024. A page of the view `events`
ends after 32 archive reads. Other queries keep the old limit, since they can be repeated. Cost: a dishonest sender that has published over 16,384 grants
4 million entries earlier causes one archive read for each entry, as it already could by changing as many old containers.
Rejecting distant references under rule version 5 would also reject an honest request after a long outage.

**Tests.** `TestFeedDecryptsThousandsOfEntriesWithArchivedGrants`, `TestFeedLimitsOnlyTheReferencesToMissingGrants`.
