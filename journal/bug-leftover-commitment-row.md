# A row of a custom contract named `commitment` stopped every node

**Found by:** an independent model that tested the rule versions.

**Symptom:** Such a contract had written the key `s` under rule version 1. At the first slot of version 2, every node of every company
ended with "stored data is damaged", also after a restart.

**Cause:** The built-in contract takes over the key prefix, and reported a row that it could not decode as corrupt.

**Fix:** Before that slot, the executor deletes a schedule or a certified claim that does not decode. A claim that meets a malformed tally of
a point that is not open is rejected as `unknown_point`. Reading any of these rows stopped the node before, so no chain that continued has another outcome.
Deleting all rows of the prefix was rejected, because it changes the snapshots of the frozen version 2. A check before the upgrade would
miss a row of the last slot. A leftover row that has exactly the built-in format is still read as the built-in contract's own.

**Test:** `TestLeftoverRowsOfACustomCommitmentContractAreNotCorruptState`.
