# A receipt during a stall was refused with "node is unavailable"

**Found by** an independent model that tested the console in a browser.

**Cause.** Every `UNAVAILABLE` began with that text, and the console added "The node is not ready".

**Fix.** The refusal keeps its code, and says that the receipt waits for the other companies' signatures.

**Test.** `console.TestReceiptDuringAStallNamesTheCause`.
