# A damaged segment of the history was missing from its metric

**Found by** an independent model that followed the runbooks.

**Symptom and cause.** The status counted the damaged segments of the ledger and of `history/`, and `nerova_damaged_segments` only the former, so its
alert never fired.

**Fix.** Both use one count.

**Test.** `operations.TestMetricCountsADamagedSegmentOfTheHistory`.
