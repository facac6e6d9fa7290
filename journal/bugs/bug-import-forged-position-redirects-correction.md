# A forged position in an old import record redirected a correction

**Found by** an independent model that tested the fixes for [forged move records](bug-scoped-token-retracts-through-legacy-record.md) and [indexes](bug-import-trusts-index-from-before-0.4.0.md).

**Symptom.** A scoped token had put a gate-out's position in the record of an inspection. After the upgrade, a changed row of that inspection corrected the gate-out.

**Cause.** The importer checked that an authentic row calls for an operation, but took the operation's target from the converted record.

**Fix.** Before it corrects or withdraws the entry of a converted fact, that entry must have had the event type and the time of a row that a later import has stored. For an amendment
or a row with an id, which can have a new time, the record's own time suffices. Otherwise the row is held as `legacy_conflict`. The check is made for each operation, and not in
the conversion, so it also covers an index that 0.4.0 has converted or rewritten. Discarding the held row confirms nothing.
Our first version also held a file that was repeated with its `time_of_day` column, so an entry's date alone now suffices (`TestConvertedRowGetsItsTimeOfDayFromALaterColumn`).

**Cost.** Reading an old file again with another `--date-order` needs `--apply` for the moves of 0.3.0 or earlier.

**Tests.** `TestForgedPositionInAMoveRecordRedirectsNoCorrection`, `TestForgedIndexThatRelease040HasRewrittenCorrectsNothing`. A forger who also copies the entry's time
[is not detected](../limits-without-a-fix.md).
