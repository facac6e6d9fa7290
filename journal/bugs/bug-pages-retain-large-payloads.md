# A page of 1 MB kept 320 MB of another company's payloads

**Found by** an independent model that tested the fixes of the memory limits.

**How it showed.** 24 reads of a page of containers or entries took a node past 4 GiB.

**Cause.** A decoded operation's strings alias its payload, which can hold a proof of 64 kB that the page neither shows nor counted.

**Fix.** A page of entries or of a history counts each payload. A container copies its two strings.

**Test.** `server.TestPagesCountThePayloadsThatTheirItemsKeep`.
