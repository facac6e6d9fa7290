# Undated transfers ended the search for a repeated report

**Found by** an independent model that tested the custody fixes.

**Symptom.** After a dated handoff, a retraction and 18 undated transfers, the unchanged first report moved the container again.

**Cause.** The retraction clears the row's time, and undated transfers set none. [The bounded search](bug-ordered-transfers-exceed-read-limit.md) ended after 16 transfers of any kind.

**Fix.** An undated transfer counts only if it committed over 10 minutes before the event time. An acceptance of a dated offer is dated. No outcome of the contract changes.

**Cost.** The search also reads the undated transfers that committed since the event time.

**Test.** The case "many undated transfers" of `TestOperationsArePreparedForTheStateInWhichTheyRun`.
