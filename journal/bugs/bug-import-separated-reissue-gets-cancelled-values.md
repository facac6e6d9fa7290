# A reissued move got the values of its cancelled original

**Found by** an independent model that tested the importer. An operator ran `--new-move` on an original and, after its cancellation, on its reissue. The import then put the original's seal in the reissue's entry.

**Cause.** The cancellation matched two moves, and was held. That left the original as a live move, with the binding of the reissue's entry.

**Fix.** A move without a new fact corrects nothing while a held cancellation has its document number. Once `--same-as` assigns the cancellation, the reissue takes over the entry.

**Test.** `TestSeparatedReissueKeepsItsValuesWhileTheCancellationIsHeld`.
