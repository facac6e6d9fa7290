# A repeated request disclosed a proposal to a third company

**Found by** an independent model that tested the custody fixes.

**Symptom.** The retry of a finished correction or disclosure wrote a new disclosure, and its recipient could read a proposal that
nobody had disclosed. A confirmation that followed a disclosure in one request did the same.

**Cause.** A regression of the fix for corrections and disclosures that overtake each other. The node looked for missed recipients
in the present state, and filtered only the event's entries by their index. Later disclosures and confirmations thus counted.

**Fix.** It reads the event, the disclosures and the sender's own access as of the entry before the request's. Two more cases had the
same cause: a key that the sender received later, and a prefix that changed its owner after a remark. A retry still completes a
disclosure that a stopped node has missed.

**Tests.** `TestLaterEntriesAddNoDisclosureToARequest`, `TestOnlyTheModelledReadersDecryptAnyRawEntry`.
