# A discarded row ended the holds after a restore, and issue times were sorted as text

**Found by** an independent model that read the importer. Both were then shown by tests.

**Symptom.** After a restore, a possibly old row committed although the lost period had a gate-out without its fact, if any gate-out of the container had ever been discarded.
And a new change was held as `unordered` if the repeated messages before it had issue times with different UTC offsets.

**Cause.** A discarded move counted as the fact of every lost entry of its type. The repeated facts were sorted by the text of their issue times.

**Fix.** A discarded move explains only an entry that has had one of its times, or that like it has none. The facts are sorted by instant.

**Tests.** `TestDiscardedRowExplainsNoLostMoveWithAnotherTime`, `TestRepeatedMessagesAreOrderedByTheInstantsOfTheirIssueTimes`.
