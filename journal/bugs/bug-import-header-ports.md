# Two ports in a header refused a move with its own port

Found by an independent model that tested the importer's fixes. So did two `NAD+CA` in a gate move, and a terminal beside the port in `LOC+9`.

**Cause.** The check for contradicting fallbacks also covered values that the move does not use.

**Fix.** It ignores the header's ports if the group has one, segments with only a terminal, and the operator of a gate move.

**Tests.** `TestUnusedContradictionRefusesNoMove`.
