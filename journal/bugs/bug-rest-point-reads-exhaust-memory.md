# Concurrent reads of one large entry exhausted a node

**Found by** an independent model that tested access and limits.

**How it showed.** 2,000 concurrent REST reads of an entry of 2 MB, whose text JSON escapes, took a node past 2.7 GiB.

**Cause.** A point read was charged only when its response had been encoded.

**Fix.** The JSON text is charged before it is built. That alone still gave 2.9 GiB, because thousands of reads each held their copy of the entry while they waited for
the garbage collector. The chain now asks the caller's meter before it allocates a large buffer, on every route of point reads. The peak is then 866 MiB.

**Cost.** About 40 reads of a 1 MiB record run at once, and further ones are refused. A large REST response is encoded once more, as Protobuf, to count its escapes.

**Tests.** `chain.TestGetAsksItsMeterBeforeALargeAllocation` and `server.TestJSONTextIsChargedBeforeItIsBuilt`.
