# Two groups of one company's nodes each founded a ledger

**Found by:** an independent model that followed up recorded leads.

**Symptom:** With disjoint `peers` lists, both groups acknowledged different writes at one position.

**Cause:** The founding members came from each node's own list alone.

**Fix:** A bootstrap needs a majority of the nodes that the genesis file, the contacts file or the snapshot lists for
the company. Two groups then share a node, which has only one list. Requiring all nodes was rejected, since a majority
suffices for that.

**Test:** `TestFoundersMustBeAMajorityOfTheNodesInTheGenesis`.
