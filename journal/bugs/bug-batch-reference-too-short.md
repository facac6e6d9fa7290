# A batch reference was too short against a lying origin

**Found by:** a model that reviewed the protocol.

**Symptom:** None was seen. Members that hold different batches under one reference cannot rebuild each other's blocks, so shared writes
would stall.

**Cause:** A reference had 16 bytes of the digest, and the origin chooses both batches, so a collision costs it 2^64 signatures.

**Fix:** From rule version 3 on it has 24 bytes, which adds 8 to each acknowledgement. All members must agree on the length, so an epoch of
an earlier version keeps 16.

**Test:** `TestBatchReferenceResistsCollisions`, which is expected to fail under rule version 2.
