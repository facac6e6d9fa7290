# A correction put a reversed event back into the DCSA feed

**Found by** an independent model that tested the custody fixes.

**Symptom.** A movement had over 100,000 later entries, and its custody was reversed. Its correction then listed the event again, for good.

**Cause.** For such a distance, the feed projects only the entries that refer to the corrected one. A reversal refers to the transfer, and an
annulment to nothing.

**Fix.** That projection also keeps annulments, reversals and the reversed transfers. Keeping every transfer was rejected, because those alone can
exceed the limit. The feed reads the same entries as before, plus those that the reversals refer to.

**Tests.** `TestSubjectProjectionShowsWhetherACorrectedMovementWasWithdrawn`, `TestPollerDropsTheEventsOfAReversedVeryLongCustody`.
