# A handoff did not renew the giver's allowances

**Found by** an independent model that tested the freight functions.

**Symptom.** A company's first remark after its custody became an excess remark, because another transfer had followed.

**Cause.** The counters were reset only if the company was still the previous holder at its next entry.

**Fix.** Under rule version 3, each holder change deletes the giver's counters. That adds one lookup to a transfer, which we have
not measured.

**Tests.** `TestFixesOfRuleVersion3`; `TestRuleVersion2LacksTheFixesOfVersion3` is expected to fail under version 2.
