# Parity did not restore damage across the end of the content

**Found by.** An independent model that tested the storage.

**Symptom.** The last content page of a state file and the next page were zeroed, and the repair failed.

**Cause.** The checksums and the first parity page followed the content directly, so 8 KiB could destroy a page, its checksum and
its parity.

**Fix.** New files put the first parity pages before their checksums, rotated so that any 16 KiB hit each parity column once. The
length is the same, and only a repair reads that part. It tries both orders, and the digest shows which is right. Earlier releases
can therefore read and copy the new files, but not repair them from parity. Old files keep the weakness until a merge rewrites
them. A file of under four pages can be lost whole to 16 KiB of damage, and is then handled as a missing one. We rejected
appending a second trailer, which would triple the size of small files.

**Test.** `TestConsecutiveDamageIsRepairedAtAnyOffset`.
