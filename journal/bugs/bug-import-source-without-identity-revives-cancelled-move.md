# A source without its identity revived a cancelled move

Found by an independent model that tested the importer. `source set --apply` without `identity` held a cancellation, and handed its reversed load off again. A change was likewise undone.

**Cause.** The held amendment left its move, which returned to the original's values. The hold on new entries was ignored once a move had any entry.

**Fix.** A withdrawn entry does not lift that hold. A move without a new fact is also held if a held amendment of its sender explains the withdrawal, the value, the receiver or the proposal that it would undo.

**Tests.** `TestUnknownKeysAndOrdersDecideNothing`.
