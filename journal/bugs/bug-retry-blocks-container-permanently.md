# A retry stopped the writes of a container

**Found by** an independent model that tested the custody fixes.

**Symptom.** After a client repeated a committed request of 5,000 dated movements, every later write for that container
stayed pending on that node.

**Cause.** The node prepared the repetition again, ran out of time, and started over without limit while later requests
waited behind it.

**Fix.** A request whose id has a final outcome gets that outcome before any preparation. Reads that keep failing end the
attempts after 30 s; the client has been told `PENDING` and repeats the request. Only an unreachable consortium is awaited
without limit. Each prepared request costs one more lookup of its id.

**Tests.** `TestManyUnorderedMovementsAndTheirRepetitionBlockNothing`.
