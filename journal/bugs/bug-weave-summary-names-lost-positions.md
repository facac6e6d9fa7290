# The summary of a weave named lost positions

**Found by** a model that fixed positions across recoveries, by reading.

**How it showed.** After an offline recovery, `entry list --all` and `watch --all` print `weave of shared:7 to shared:9` for the entries from `shared.2:7` on.
Those positions name the abandoned entries.

**Cause.** A weave holds indexes, and the command line formatted them as positions of the first generation.

**Fix.** The summary says that they are indexes.

**Test.** `TestWeaveSummaryNamesIndexesInsteadOfPositions`.
