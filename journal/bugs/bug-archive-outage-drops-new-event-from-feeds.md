# An archive outage made the feeds lose a new event

**Found by** an independent model that followed up custody leads.

**Symptom.** After 4.2 million entries without use of a reader group, the second movement of a request was missing from a DCSA copy, and had
no details in the view events, for good.

**Cause.** Only the first transaction of a renewing request carried the grant. The others referred to the old one, whose failed read became
`UNAVAILABLE`, and the cursors passed it.

**Fix.** A request refers to the grant that it carries, and none refers to one that is 2 million entries old. In both feeds, a failed read
of a distant grant fails the page. That gives a dishonest sender nothing new: a change to its own old container already needed the archive.
A cursor that remembers skipped entries would avoid the wait, but needs a new format and reorders the changes.

**Tests.** `TestNoRequestRefersToADistantGrant`, `TestFeedFailsForAsLongAsTheArchiveOfAGrantIsDown`.
