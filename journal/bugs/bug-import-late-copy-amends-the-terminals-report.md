# A carrier's late copies amended or repeated the terminal's reports

**Found by** independent models that tested the importer with random histories, in which a carrier imports its copies one or two files after the terminal.

**Symptom.** In 56 of 500 containers the carrier proposed values that the terminal had replaced. With late and refused answers it also proposed changes and reversals that it had
declined itself, accepted an offer with the time that the terminal had corrected, and recorded events for which the terminal's row was waiting as its own movements.

**Cause.** The importer treated a copy that had adopted a transfer like that transfer's own report. But a copy can be older or newer than the terminal's state, and no entry shows which.

**Fix.** An arrival is the receiver's to report, and a departure the giver's. If only that company has stated the event, the other party's row sends no correction or reversal, and is held
as `differs`. A message about the company's own container waits as `missing_move` if another company has reported the same sender's last message about that location, unless it
accepts an offer. `--apply` overrides both holds.

**Regressions,** found by independent models that tested this fix. Any proposal, such as a remark, made its sender the reporter; now only the entry or its offer does. An entry that a
recovery had lost ended the wait. And `differs` advised `--discard` for an original, which left its later changes without one.

**Failed attempts.** We landed four further rules, and removed each for a counterexample of those testers.

| Rule | Counterexample |
|---|---|
| A copy accepts no offer that it contradicts. | A load with one ordinary change waits at both companies, because the terminal amends no open offer. An outdated copy still adds a value that the terminal has removed, and then neither company corrects it. |
| The same, unless an earlier message of the copy has the offer's value. | The terminal has returned to that value. The copy replaces it, and neither company restores it. |
| The carrier corrects only values that it alone has stated, and repeats no proposal of the terminal. | An outdated copy overwrites the terminal's open correction, and the right one is then held. |
| A message beside another company's unbound transfer of its type is held. | The hold ends when the terminal records a move between the two times. It also held a depot's true gate-in, and no decision can bind the row to that transfer. |

Two bugs [remain open](../limits-without-a-fix.md): an outdated acceptance, and a copy that matches no entry.

**Cost.** A copy that is ahead of the terminal no longer proposes its change, and needs `--apply` if the terminal imports nothing. One sender's messages without a location count as one
site, so another terminal's can wait. A carrier's import reads the history back to the site's last message.

**Tests.** `TestCopyAmendsNoReportOfTheTerminal`, `TestCopyWaitsForTheTerminalThatHasReportedThePreviousMessage`, `TestRepeatedCopyWaitsForTheReportsThatARecoveryHasLost`,
`TestCarriersReportAcceptsAnOffer`.
