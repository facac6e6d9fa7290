# A report repeated after a round of three companies

**Found by** an independent model that followed up known leads.

**Symptom.** A container passed through three companies within 10 minutes, and the first report then moved it again.

**Cause.** Only a return to the previous holder is checked without the clock tolerance.

**Fix.** The sender's node looks for the same transfer in the history, and then attaches a bound that rejects the report. A strict
bound for all transfers would reject true reports from slow clocks. Events of the last 3 s are not checked, which keeps a read out
of the ordinary handoff; under rule version 2, a round of three companies within that time can still be repeated.

From rule version 3 on, the contract keeps up to 16 reports of each container that committed within 10 minutes of their event time, and
rejects a repetition itself. It cannot read details, so the node derives their nonce from them instead of drawing it. Comparing only parties,
time and type was rejected, because it refuses distinct handoffs of one second. This costs one written row for each such transfer, and one
read if the container moved in the 20 minutes before.

**Tests.** `TestOperationsArePreparedForTheStateInWhichTheyRun`.
`TestLiveReportIsNotRepeatedAfterARoundOfThreeCompanies`, `TestOnlyTheRepetitionOfAStandingLiveReportIsRejected`.
