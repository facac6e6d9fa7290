# The Python verifier let a retraction expire a proposal

**Found by** a model that read the Go and Python projections.

**Symptom.** Rule version 1 commits a proposed correction of any entry, even a movement. If that movement was retracted after an upgrade of the rules,
Python called the proposal `expired`, and the API `open`.

**Cause.** Python treated a retraction like a reversal, which alone ends the proposals on its target.

**Fix.** It follows Go and docs/custody.md, at no cost. Seeded random histories on real nodes showed no other difference in any field of about
35,000 statuses, under rule versions 1 to 3 and across their upgrades. They had no time correction and no removed company.

**Test.** `test_history_that_starts_under_rule_version_1`.
