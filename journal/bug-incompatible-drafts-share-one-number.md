# Two incompatible drafts of rule version 3 had the same number

**Found by:** an independent model that tested the rule versions.

**Symptom:** Two companies ran an earlier build and two a later one, all with the draft enabled. They enacted version 3, and the shared
writes of the later two stayed `PENDING`.

**Cause:** The batch and entry formats of the draft changed, and `CurrentDraft` stayed at 1.

**Fix:** It is 2, in Go and in the Python verifier. The data and receipts of a sandbox that ran draft 1 are refused.

**Still open:** A readiness statement names no draft. In the same mixed consortium, all companies declare themselves ready, the upgrade is
never certified, and the shared writes of all four stay `PENDING`. Signing the draft number would change which statements rule version 2
accepts. Comparing it in the readiness probe needs a change of the protocol, which was not built.

**Tests:** `TestFirstDraftOfRuleVersion3IsRefused`. `TestReadinessForAnotherDraftIsRefused` is expected to fail.
