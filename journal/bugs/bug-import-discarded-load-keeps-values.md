# A discarded load message kept its seal

Found by an independent model that tested the importer's fixes. `--discard` exited with 0 and proposed nothing.

**Cause.** The discarded message left the handoff row's move, so the seal counted as an earlier cell of that row.

**Fix.** If no fact of the move has an applied value, the container's discarded facts decide whether it stays.

**Tests.** `TestLoadIgnoresRejectedAndDiscardedReports`.
