# Nodes waited for each other's page memory

**Found by** an independent model that tested the clients. No release had it.

**Symptom.** 60 REST clients paged through lists on alternating nodes. All page reads stopped for 20 s, and the lists then failed.

**Cause.** A node holds page memory while it asks the list's owner for a page, and the owner needs page memory too. Once each node's
pool was full of forwarded requests, none could answer.

**Fix.** Pages for other nodes have a pool of their own, whose holders wait for no node. Its 24 MiB come from the pool of pages, so the
total is unchanged. Reserving only when the answer arrives was rejected: the owner holds its memory until then, which closes the same cycle.

**Test.** `TestPageForAnotherNodeDoesNotWaitForThePagesOfClients`.
