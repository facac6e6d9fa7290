# A movement in a reversed custody was in no custody

**Found by** an independent model that tested the freight functions.

**Symptom.** After the reversal of a transfer, the receiver's gate-out still counted as effective, so an import skipped it, but
`holder --at` no longer had it. `previous_holder` named the receiver of the reversed transfer.

**Cause.** The reversal removed the custody and left its movements' records unchanged.

**Fix.** Those movements get the state `reversed`, leave the feed, and can be reported again. Moving them to the giver's custody
was rejected, because the giver never reported them. After a reversal, `previous_holder` is read from the history, which costs
three or more entries.

**Tests.** `TestReversalWithdrawsTheMovementsOfItsCustodyAndRestoresThePreviousHolder`,
`TestPollersDropEveryEventThatIsNoLongerTrue`.
