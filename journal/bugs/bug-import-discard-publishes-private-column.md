# `--discard` published a private column

Found by an independent model that tested the importer. A row was rejected with a column shared, and then committed with it private. Discarding it corrected the entry with that column.

**Cause.** Only one reading was discarded, so the rejected one became the latest. A success had also marked every fact of the move as done.

**Fix.** A discard includes the row's earlier readings that share further values. A rejected row stays rejected until a request has it, and discarding another row does not run it.

**Tests.** `TestDiscardPublishesNoUnsentValue`.
