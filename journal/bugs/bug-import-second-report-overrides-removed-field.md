# A second report restored a removed seal

Found by an independent model that tested the importer. A replacement without a seal was `SKIPPED` if another sender had reported the move.

**Cause.** The merge did not tell a removed field from one that was never stated.

**Fix.** A move records which fields an amendment has removed. Another report with such a value is a `conflict`.

**Tests.** `TestReportsOfTwoSendersKeepEveryValue`.
