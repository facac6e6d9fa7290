# A carrier's late copies amended or repeated the terminal's reports

**Found by** independent models that tested the importer with random histories, in which a carrier imports its copies one or two files after the terminal.

**Symptom.** In 56 of 500 containers the carrier proposed values that the terminal had replaced. With late and refused answers it also proposed changes and reversals that it had
declined itself, accepted an offer with the time that the terminal had corrected, and recorded events for which the terminal's row was waiting as its own movements.

**Cause.** The importer treated a copy that had adopted a transfer like that transfer's own report. But a copy can be older or newer than the terminal's state, and no entry shows which.

**Fix.** An arrival is the receiver's to report, and a departure the giver's. If that company has stated the event, or has proposed the same amendment, the other party's row sends no correction or reversal,
and is held as `differs`. It accepts no offer that it contradicts. A message about the company's own container waits as `missing_move`
if another company has reported the same sender's last message about that location. `--apply` overrides each hold. In the same histories the carrier now writes nothing
but acceptances of offers.

**Regressions,** found by an independent model that tested this fix. If an operator accepted the offer of a held load, the row became a second load, because no entry had had its time.
A message beside another company's unbound transfer of its type is now held as `conflict` (`TestCopyWithATimeThatWasNeverSentIsNoSecondTransfer`). An offer with only a date held the
load of that date, and any proposal, such as a remark, made its sender the reporter. Both are repaired.
An open offer lifted the wait for an arrival's copy, and so did an entry that a recovery had lost (`TestRepeatedCopyWaitsForTheReportsThatARecoveryHasLost`).
`differs` advised `--discard` for an original, which left its later changes without one.

**Failed attempts.** We first let a copy replace an offer's value that one of its earlier messages had. The terminal can have returned to that value, and then neither company restored it.
We then let the carrier correct a value that only it had stated, and an outdated copy overwrote the terminal's open correction. Both exceptions are gone, so only the terminal amends.

**Considered.** Holding only the values that the ledger shows to be replaced misses a version that the terminal replaced while its row waited.

**Cost.** A copy that is ahead of the terminal no longer proposes its change, and needs `--apply` if the terminal imports nothing. So does one that is newer than the open offer, unless an operator accepts that. A carrier's import reads the history back to that last message.

**Tests.** `TestCopyAmendsNoReportOfTheTerminal`, `TestCopyWithReplacedValuesAcceptsNoOffer`, `TestCopyWaitsForTheTerminalThatHasReportedThePreviousMessage`.
A copy that matches no entry and follows no other [is still recorded](../limits-without-a-fix.md).
