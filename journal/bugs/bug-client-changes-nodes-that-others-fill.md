# A Go client changed nodes without end if no node had room for all its watches

**Found by:** a model that read the fixes for excess watches.

**Symptom:** Every 5 s, the client interrupted all its watches and calls.

**Cause:** It stayed only if its own watches exceeded a node's limit. One watch of another client on each node sufficed to prevent that.

**Fix:** Once it has tried every node, it leaves one that serves some of its watches only after a pause, which doubles from 30 s to 10 minutes. Staying for good
would leave the excess watches waiting after another node has got room.

**Test:** `TestClientStaysOnceEveryNodeHasRefusedSomeOfItsWatches`, `TestPauseBetweenFullNodesDoublesAndEndsWithTheRefusals`.
