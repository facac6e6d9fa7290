# A row of a custom contract named `commitment` stopped every node

**Found by:** two independent models that tested the rule versions.

**Symptom:** Such a contract had written the key `s` under rule version 1. At the first slot of version 2, every node of every company
ended with "stored data is damaged", also after a restart. A malformed tally did the same at its first claim. The key `c\x02` did so
at the fourth snapshot point, and `c\x01` made history receipts fail.

**Cause:** The built-in contract takes over the key prefix, and reported a row that it could not decode as corrupt.

**Fix:** Every reader treats such a row as absent. Executing on one stopped the node before, so no chain that continued has another outcome.
The cost is that real damage to these rows is left to the storage's checksums and the comparison of entries and snapshots.
`GetCertified`, `GetStanding` and `EndSlot` no longer return an error.

A first fix deleted malformed rows in the first slot of version 2. It missed a consortium that 0.2.0 had upgraded, and it deleted rows that
0.2.0 keeps, which changed the snapshots of a frozen version. A check before the upgrade would miss a row of the last slot.

**Under version 2:** A leftover row that has exactly the built-in format is read as the built-in contract's own, as in 0.2.0. Ignoring it
would change outcomes of version 2. Version 3 discards a schedule or a certified claim that is later than the current slot, which the built-in
contract never writes. The next certification replaces any other leftover claim.

**Tests:** `TestLeftoverRowsOfACustomCommitmentContractAreNotCorruptState`, `TestMalformedCertifiedRowsAreKeptAndIgnored`,
`TestMalformedTallyOfAScheduledPointIsClosed`. `TestWellFormedLeftoverClaimDoesNotPreventCertification` runs version 3, and
`TestWellFormedLeftoverClaimIsIgnoredUnderRuleVersion2` is expected to fail.
