# Request lists enlarged private receipts

**Found by:** an independent model that tested the rule versions, before their release.

**Symptom:** Under load, a private receipt grew from 2 kB to 350 kB. Any member could have raised that to megabytes.

**Cause:** Such a receipt contains a whole slot header, which held the request lists of all batches of its slot.

**Fix:** A slot header has the format of rule version 2 again. The list is cut into parts of 192 bytes, which end the entries of the
batch's first transactions. An entry of its own for the lists was rejected, because it would change the positions and add a kind to the API.

**Cost:** A shared entry grows by at most 196 bytes, and so does its share of a receipt.

**Tests:** `TestRequestListKeepsEachEntrySmall`, `TestRequestListPartIsNotMistakenForAWriteDigest`.
