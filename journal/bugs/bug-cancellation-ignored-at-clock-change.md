# A cancellation was ignored when the clocks went back

Found by an independent model that tested the freight tasks. A cancellation at 02:10+01 counted as older than its original at
02:50+02.

**Cause.** Issue times were cut to twelve digits and compared as text.

**Fix.** An issue time keeps its seconds and its offset after those digits, and times are compared as instants at their common
precision. Stored times of earlier releases stay readable.

**Test.** `TestIssueTimesKeepTheirOffsetsAndSeconds` and `TestReportsInAnyOrder`.
