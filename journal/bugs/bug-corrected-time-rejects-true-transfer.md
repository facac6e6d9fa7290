# A corrected time rejected the true transfer at that time

**Found by** an independent model that tested the draft of rule version 3. No release has run this code by default.

**Symptom.** A transfer was reported with a wrong recent time, which both parties corrected. After a return, the transfer that did happen
at that time was `stale_event`.

**Cause.** The contract kept the live reports of a transfer unless it was reversed.

**Fix.** The confirmation of a new time deletes the transfer's live reports that have another time. It reads one more row. The wrong report
can then be repeated while it is under 3 s old, as under rule version 2. After that the sender's node compares it with the history.

**Test.** `TestCorrectedTimeIsAvailableToAnotherTransfer`.
