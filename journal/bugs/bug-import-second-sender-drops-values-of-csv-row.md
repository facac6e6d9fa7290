# A second sender's report dropped a CSV row's values

Found by an independent model that tested the importer. A rejected row and a message of one gate-out were imported again. The row was `COMMITTED` without its trucker.

**Cause.** The merge dropped all values of an earlier CSV row, so that a rejected one would not be sent.

**Fix.** The merge keeps them with their provider. They are omitted only while that row is finished and the request does not repeat it.

**Tests.** `TestReportsOfTwoSendersKeepEveryValue`.
