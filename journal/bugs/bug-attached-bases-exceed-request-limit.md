# A private request of 15.3 MiB was refused as larger than 16 MiB

**Found by** an independent model that reviewed the code.

**Cause.** The limit applied to the request with the values that the node attaches to its increments.

**Fix.** It applies to what the client has sent. The attached values have their own limit of 8 MiB, and the log takes records of 64 MiB.

**Test.** `server.TestLargestRequestHasRoomForTheValuesThatItIncrements`.
