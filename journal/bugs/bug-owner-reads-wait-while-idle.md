# A prefix owner's reads waited 3 s in an idle consortium

**Found by** an independent model that tested the fixes of custody.

**Symptom.** Each history read and each page of the view `events` waited for the disclosure of a stopped sender, however old the entry was.

**Cause.** The entry's age came from the shared time, which stands still without blocks.

**Fix.** The age is also measured by the node's clock.

**Tests.** `TestWaitForADisclosureEndsAlthoughTheSharedTimeStandsStill`.
