# An empty time of day recorded a departure at midnight

**Found by** an independent model that tested imports. A gate log with `Date` and an empty `Time Out` committed a gate-out, or a handoff, and exited with 0.

**Cause.** The [check for an empty time](bug-import-empty-time-out-records-departure.md) saw the date and the time of day together.

**Fix.** If the file has a `time_of_day` column, that cell must have a value, with the same exceptions.

**Test.** `TestEmptyTimeOfDayOfAVisitListIsNoMove`.
