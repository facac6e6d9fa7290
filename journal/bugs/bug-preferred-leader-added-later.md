# A preferred leader that was added later stopped the founding nodes

**Found by** an independent model that followed the runbooks.

**Symptom and cause.** `preferred_leaders` was checked against `peers`, which lists only the founders. A node whose file named a later voter exited at
each start.

**Fix.** The file needs only valid names. The status warns of one that is no voter, so a misspelling still shows.

**Test.** `founding.TestFoundingNodeCanPreferALeaderThatWasAddedLater`.
