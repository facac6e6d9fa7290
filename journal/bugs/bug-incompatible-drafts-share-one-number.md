# Two incompatible drafts of rule version 3 had the same number

**Found by:** an independent model that tested the rule versions.

**Symptom:** Two companies ran an earlier build and two a later one, all with the draft enabled. They enacted version 3, and the shared
writes of the later two stayed `PENDING`.

**Cause:** The batch and entry formats of the draft changed, and `CurrentDraft` stayed at 1.

**Fix:** The second draft got its own number, in Go and in the Python verifier. Version 3 is now frozen, and this release can start no draft.
It refuses the data and receipts of a sandbox that ran one.

**For the next draft:** A readiness statement names no draft. Companies that enabled different drafts all declared themselves ready, the upgrade
was never certified, and the shared writes of all four stayed `PENDING`. Signing the draft number would change which statements a frozen rule
version accepts, so the readiness probe must compare it. The expected failure that showed this was removed with the last draft.

**Test:** `TestFirstDraftOfRuleVersion3IsRefused`.
