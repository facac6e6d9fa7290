# A private request under 16 MiB was refused as larger

**Found by** an independent model that tested the clients. A request of 990,000 increments, under 16 MiB on the wire, was refused as 27.7 MB.
So was one of 10,000 conditional puts with long keys.

**Cause.** The limit applied to the contract's payloads. They hold both bounds of each increment, and the key of a conditional write twice.

**Fix.** A private request passes if its Protobuf form or its payloads are within 16 MiB, so nothing that passed before is refused. Its payloads can then
reach 48 MiB, and every release accepts log records of 64 MiB. No format changes. The cost is a longer possible wait for other private writes: such a
request of increments took about 4 s in a company of three.

**Test.** `TestPrivateRequestIsMeasuredAsItWasSent`.
