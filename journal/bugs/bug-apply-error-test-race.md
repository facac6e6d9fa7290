# `TestApplyErrorStopsTheLog` failed now and then

**Found by** CI, which refused a submission for it.

**How it showed.** `Propose` returned "the company log has stopped". With the race detector on a busy machine, 256 of 6,000 runs failed.

**Cause.** The test was wrong. A node reports that it leads before it has applied its own first entry. The test then injected an error
into every `Apply`, so that entry could stop the log before the proposal.

**Fix.** The test's state machine returns the injected error only once it has received a record. The assertions are unchanged. None of 6,000
runs failed beside those of the old form, and neither did 150 runs of each other test of `log_test.go`, which inject nothing.
