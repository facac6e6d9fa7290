# An empty `Time Out` recorded a departure

Found by an independent model that imported public terminal reports. A list of visits, imported with `--event-type GTOT`, gave each container in the yard an undated gate-out.

**Cause.** The flag applied to every row, and a time is optional.

**Fix.** A row with an empty time is `INVALID` unless its own cells state the move.

**Cost.** Such a list exits with 1. Undated rows under `--event-type` or `--to` need a file without a time column.

**Tests.** `TestEmptyTimeOfAVisitListIsNoMove`.
