# A hold outlived its issuer's customs role

**Found by** an independent model that followed up known leads.

**Symptom.** No customs company could release the hold of a member that had lost the role.

**Cause.** The contract asked only whether the issuer is a member.

**Fix.** Rule version 3 asks whether it has the role.

**Tests.** `TestFixesOfRuleVersion3`; `TestRuleVersion2LacksTheFixesOfVersion3` is expected to fail under version 2.
