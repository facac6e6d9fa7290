# The receipt of another company's container took a node past 4 GiB

**Found by** an independent model that tested the fixes of the memory limits.

**Cause.** The prover loaded and encoded up to 20,000 entries of 64 KiB, and only then compared the size with the limit of a receipt.

**Fix.** It adds up the payloads while it follows the history, and turns to the holder changes once they exceed that limit.

**Test.** `e2e.TestReceiptOfAnOversizedHistoryIsNeverBuilt`.
