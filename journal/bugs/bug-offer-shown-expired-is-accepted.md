# An offer was shown as expired, and then accepted

**Found by** an independent model that tested the connectors.

**Symptom.** During an outage, every history called an offer expired. Afterwards its acceptance committed, in a block with a time
from before the outage.

**Cause.** Views compared the expiry with the node's clock, and the contract with the block's time.

**Fix.** Views use the shared time. That stands still in an idle consortium, so a read that finds an item overdue by the node's
clock has an empty batch certified, and reads again. It waits for at most 3 s, and not at all once an outage has lasted that long.

**Tests.** `TestOfferExpiresOnlyByTheSharedTime`.
