# A claim path could not pass a key with a dot

Found by an independent model that read public reports about other products. The roles in `resource_access.ledger.example.com.roles` were never found.

**Cause.** The path was cut only at its first dot.

**Fix.** Each dot is tried.

**Test.** `TestEachKeyOfAClaimPathCanHaveDots`.
