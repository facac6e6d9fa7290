# A repeated file revived a discarded gate-in after the upgrade

Found by an independent model that tested the importer's fixes. The unchanged row committed again.

**Cause.** Keeping an arrival's trucker private removed it from the fact, which changed the fact's id and its event key.

**Fix.** The fact keeps the trucker, and marks it in `cleared_fields`. Only the resolved move omits it, so ids and keys are those of 0.4.0.

**Tests.** `TestLaterFilesContinueTheFactsOfRelease040`.
