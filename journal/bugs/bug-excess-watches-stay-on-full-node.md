# A Go client with over 1,024 watches stayed on a node that refused all of them

**Found by:** an independent model that checked recorded histories.

**Symptom:** On a node that another client had filled, none of 1,025 watches yielded an entry or an error.

**Cause:** The client stays if its own watches fill the node, but it also counted the refused ones.

**Fix:** It counts open streams. A count of accepted streams would be too low while their first pages are in transit.

**Test:** `TestClientWithExcessWatchesLeavesANodeThatRefusesAll`.
