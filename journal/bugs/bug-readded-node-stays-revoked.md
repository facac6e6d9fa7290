# A removed node could not be added again by the documented steps

**Found by:** an independent model that tested the operator's tools.

**Symptom:** `company renew` left the revoked certificate as it was, `node add` added a member that never connected, and
`company add-node` refused the name.

**Cause:** `company remove-node` takes the node out of the list that `company renew` works through, but leaves its
directory.

**Fix:** A renewal also covers the directories of removed nodes, whose new certificates copy no ledger until they are
members. `company add-node` accepts such a directory.

**Test:** `TestRemovedNodeGetsANewCertificateAndCanBeAddedAgain`.
