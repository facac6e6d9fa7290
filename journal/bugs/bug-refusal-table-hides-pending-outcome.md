# One token's refusals hid the outcome of another client's request

**Found by:** an independent model that tested the known bugs.

**Symptom:** A token with one prefix sent 4,096 forbidden puts with `final_refusal`. A pending movement that then proved invalid
became `NOT_FOUND`, and its retry stayed `PENDING`.

**Cause:** All credentials shared a table of 4,096 refusals in the metadata. When it was full, the log discarded the deferred
request and dropped its refusal.

**Fix:** Final refusals are [rows without a limit](bug-final-refusal-expires.md). The table keeps only the reasons of requests
that were dropped without a final refusal, which no client can cause.

**Test:** `TestFinalRefusalsHaveNoLimitAndNeverExpire`.
