# The changelog said that a node of 0.4.0 only pauses at rule version 5

**Found by** an independent model that tested upgrades.

**Symptom.** A participant on 0.4.0 exited when rule version 5 started, and so did a follower of an upgraded leader and, as a second model found, a voter that lagged. The changelog promised a pause of shared transactions only.

**Cause.** Release 0.4.0 pauses only in its shared lane. An agent that fetches entries, and the apply of a marker, parse the new configuration first, and fail. Readiness counts only voters,
so that no participant can block governance.

**Fix.** A released program cannot change, so we corrected the changelog. No data is lost, and the node resumes once it is upgraded. No test of this repository runs that release.
