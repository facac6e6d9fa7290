# A carrier's late copies amend or repeat the terminal's reports

**Found by** independent models that tested the importer with random histories, in which a carrier imports its copies one or two files after the terminal.

**Symptom.** In 56 of 500 containers the carrier proposed values that the terminal had replaced. With late and refused answers it also proposed changes and reversals that it had
declined itself, accepted an offer with the time that the terminal had corrected, and recorded events for which the terminal's row was waiting as its own movements.

**Cause.** The importer treats a copy that has adopted a transfer like that transfer's own report. But a copy can be older or newer than the terminal's state, and no entry shows which.

**Not fixed.** We landed six rules, and removed each for a counterexample from the independent models that tested them.

| Rule | Counterexample |
|---|---|
| A copy accepts no offer that it contradicts. | A load with one ordinary change waits at both companies, because the terminal amends no open offer. An outdated copy still adds a value that the terminal has removed, and then neither company corrects it. |
| The same, unless an earlier message of the copy has the offer's value. | The terminal has returned to that value. The copy replaces it, and neither company restores it. |
| The carrier corrects only values that it alone has stated, and repeats no proposal of the terminal. | An outdated copy overwrites the terminal's open correction, and the right one is then held. |
| A message beside another company's unbound transfer of its type is held. | The hold ends when the terminal records a move between the two times. It also held a depot's true gate-in, and no decision can bind the row to that transfer. |
| A message waits if another company has reported its source's last message about that location. | A terminal that records a load as a plain handoff blocks the whole voyage, and a depot under the same source waits for it too. |
| A copy corrects and reverses no transfer whose event only the other party has stated. | A carrier that is ahead of the terminal no longer proposes the corrected time of an arrival. Its next gate-out then commits in its own custody, and the terminal's is rejected. |

With the last two rules, the carrier wrote nothing but acceptances in the finders' EDIFACT histories. But each rule changed histories that had been right, so we removed them all.
A sound fix [needs the sender and the issue time of a report in its entry](../limits-without-a-fix.md), which is a change of the shared format.

**Tests.** `TestOutdatedCopySendsNoReplacedValue` and `TestCopyThatMatchesNoEntryIsNoSecondEvent` pass since [a source declares its copies](../import-copies.md).
