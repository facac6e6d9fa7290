# A damaged object supplied none of its intact blocks

**Found by.** An independent model that tested the storage.

**Symptom.** A segment and its archived object each had a flipped bit in different blocks, and the repair never succeeded.

**Cause.** One chunk that failed to decrypt ended the whole read. The review also found that a cached index counted as proof of an
upload, even after a change of `archive.url`.

**Fix.** A repair reads such a chunk of 64 KiB as zeros, and goes on. If the last chunk is damaged, which a read by range needs,
it decrypts the object from its start. The archiver asks the store whether it has a segment, which costs one request for each
local segment after a start.

**Test.** `TestDamagedObjectSuppliesItsIntactBlocks`, `TestKeptSegmentsAreUploadedToANewStore`.
