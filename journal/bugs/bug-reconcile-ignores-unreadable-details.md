# Reconcile took unreadable details for equal ones

Found by an independent model that tested the connectors. `nerova reconcile --holder` exited with 0 for a list with another
location, seal and load, if the company was no reader of the latest move.

**Cause.** `GetHolder` gives an encrypted field and an empty one alike, and an empty field matches everything.

**Fix.** If a comparison needs details and the move shows none, the command looks up its access in the history, and reports
`unreadable_details`. That costs one more read for such a container. We did not add a field to `Holder`, since the command must
also be right against earlier nodes.

**Test.** `TestReconcileReportsDetailsThatItCannotRead`.
