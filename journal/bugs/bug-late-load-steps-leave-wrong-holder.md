# A retried gate-in did not wait for the offer of a late load

Found by an independent model that tested the import's fixes. Without a standing agreement, the manual's steps recorded the
gate-in in the old custody. A retried original also lost its later changes.

**Cause.** `--retry-rejected` turned off every order check, and made the retried report the latest.

**Fix.** The flag no longer passes the company's own open offer, request or reversal. A withdrawn move is recorded again with
all of its reports.

**Test.** `TestReportsInAnyOrder`.
