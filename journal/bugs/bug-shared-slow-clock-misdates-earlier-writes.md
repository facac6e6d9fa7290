# A slow clock that the archive shared made `--until` restore later writes

**Found by** an independent model that read the correction of times; a test confirmed it.

**Symptom.** The clock of a leader and of its directory archive was an hour slow for 3 s. A restore to any time of the preceding hour then held all writes of that hour.

**Cause.** A time counts as that of a fast clock if both the store and a later entry contradict it. The store's time was the lowest of all later objects, so one clock supplied both.

**Fix.** Only the store's time of the object itself counts.

**Cost.** A fast clock that the archive shares leaves the same bytes, apart from the order of the steps. The times until its false one are now refused as ambiguous.

**Test.** `TestWrongClockThatTheStoreSharesRestoresNoOtherTime`.
