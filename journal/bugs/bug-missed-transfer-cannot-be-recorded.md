# A missed transfer could not be recorded behind two later ones

**Found by** an independent model that followed up known leads.

**Symptom.** Only one reversal was possible, so `holder --at` stayed wrong for the missed custody.

**Cause.** After a reversal the row names no transfer.

**Fix.** Under rule version 3, the transfer before can be reversed in turn, with its proof. The node checks that it is the latest
one standing; the contract needs only both parties' consent, with which they could move the container anyway. Inserting a late
transfer was rejected: it leaves the next transfer with the wrong giver, and needs new outputs and receipts.

**Tests.** `TestMissedTransferIsRecordedAfterSuccessiveReversals`, `TestFixesOfRuleVersion3`;
`TestRuleVersion2LacksTheFixesOfVersion3` is expected to fail under version 2.
