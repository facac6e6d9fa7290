# A custom contract named `commitment` stopped the upgraded node

**Found by:** an independent check of the upgrade from 0.1.0.

**Symptom:** A node with such a contract refused to start after the upgrade. With the contract renamed, its state was out of reach,
and an audit could not execute its entries again.

**Cause:** Rule version 2 gave that name to a built-in contract, and a node looked contracts up by name alone.

**Fix:** The custom contract keeps the name for its clients, and the executor selects by scope and rule version. A private one runs under
every version, and its receipts verify again. A shared one runs under rule version 1. The frozen version 2 gives its name and its key
prefix to the built-in contract, so `upgrade-rules` is refused until the operators end it with `--contracts commitment=0`. Its old
entries still replay and pass an audit.

**Cost:** No format changes. Calls of the shared one need an admin token, like those of the built-in contract.

**Test:** `TestCustomContractNamedCommitmentSurvivesTheUpgrade`. Sandboxes that the 0.1.0 executable wrote with either scope also
opened, took further calls and passed an audit.
