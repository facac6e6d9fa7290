# A carrier's copy of a gate-in took custody

Found by an independent model that tested the import's fixes. A carrier that imported a terminal's CODECO received the container
back.

**Cause.** A copy was recognised only after a handoff with an arrival type, and with a time of day.

**Fix.** The prefix owner's handoff needs no type, and a date suffices if all fields agree. Any other match with the movement of
a company that got the container from the importer, or with one of the importer's own container, is `ambiguous_row`.

A [later fix](bug-carrier-copy-takes-custody-from-second-terminal.md) replaced these conditions.

**Test.** `TestCarriersCopyOfAGateInTakesNoCustody`.
