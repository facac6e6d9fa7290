# A superseded report stayed in the waiting list

Found by an independent model that ran overlapping imports. `nerova import --waiting` exited with 1 on every run.

**Cause.** One import listed a report while another ran a later one. The listed report was then `superseded`, and only a success leaves the list.

**Fix.** A listed report that a committed one replaces is `SKIPPED`, as it is when one import runs both.

**Test.** `TestSupersededReportLeavesTheWaitingList`.
