# Two groups of a joining company's nodes each founded a ledger

**Found by:** an independent model that tested the fixes of the operator's tools.

**Symptom:** A new company bootstrapped with disjoint `peers` lists, and with neither a snapshot nor a contacts file. Both
groups acknowledged different writes at one position.

**Cause:** The check for a majority of the company's nodes was skipped if no known configuration listed the company.

**Fix:** `company join` writes the addresses of such a company to `common/initial-addresses.json`, and the bootstrap
checks against those. Requiring a contacts file was rejected, because it would break the documented join. Comparing once
the shared chain lists the company was rejected, because private writes are acknowledged before that. A company
directory on which an earlier release ran `company join` has no such file until the command is repeated.

**Test:** `TestFoundersOfAJoiningCompanyMustBeAMajorityOfItsNodes`.
