# A join by replay waited forever once all founders had left

**Found by:** an independent model that followed up recorded leads.

**Symptom:** The bootstrap succeeded, and the status only said that the company was no member in epoch 0.

**Cause:** A company that replays the chain asks the members of the epoch that it has reached.

**Fix:** The bootstrap refuses, and names `--from-snapshot`, if the contacts file lists no founder. The status of a
non-member that reaches no member names it too.

**Test:** `TestReplayIsRefusedAfterAllFoundersHaveLeft`.
