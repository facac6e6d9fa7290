# An overtaken correction committed without its reader

**Found by** an independent model that tested the custody fixes.

**Symptom.** A port corrected "the latest transfer" while the handoff to it was on its way. The proposal committed with the port as its only
reader. The carrier saw `UNDECRYPTABLE`, and after confirming it could no longer read its own handoff.

**Cause.** The node keeps an operation that got no reader from committing, but left out corrections. A correction of a transfer in its own request
had a similar gap: if that transfer was rejected after all, the correction applied to the one before, which has another party.

**Fix.** Under rule version 3 the first is rejected as `readers_changed`. Under version 2 a correction takes no `expected_version`, so the node sets
its `company` to the sender, which is `not_authorized` for every transfer. The second names the other party in `company`.

A second tester showed that `company` does not suffice on a return, where the previous transfer has the same two companies. Under rule version 3
the correction therefore states the distance to its transfer, as a late movement does. Version 2 has no field that could bind it, and adding the
previous transfer's readers would disclose the details in the ordinary case, so it keeps that race.

**Test.** The two cases of `TestOperationsArePreparedForTheStateInWhichTheyRun` that start with "correction of no transfer" and "correction of a transfer".
The case "hold overtakes a handoff and its correction" of the rule version 3 tests, which is expected to fail under version 2.
