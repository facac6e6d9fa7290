# An overtaken past handoff committed although it was dated before its holder's custody

**Found by** an independent model that tested the custody fixes.

**Symptom.** An annulment, a registration, a return and a correction all committed between the preparation of the handoff and its execution.

**Cause.** A corrected time drops the row's bound, and the contract then relies on the node's, which belonged to the earlier custody.

**Fix.** Under rule version 5 a past move names the last holder change that its node has read. If the row has a later one and no bound, the
move is `stale_event`.

**Cost.** About 5 bytes in the payload of a past move.

**Tests.** `TestHandoffThatAnAnnulmentAndAReturnOvertakeIsCheckedAgainstTheNewCustody`, which is expected to fail under rule version 4.
