# A correction without an event type published a private trucker

Found by an independent model that tested the importer's second fixes. A row that corrected a gate-in's time, with an empty `event_type`, sent its trucker too.

**Cause.** Only the latest row's own event type decided whether the trucker is private.

**Fix.** A row without an event type marks its trucker as an arrival does, and the resolver keeps it private if the move [is an arrival](bug-import-trucker-ignores-a-changed-event-type.md).
The first fix looked for a private trucker in the other rows instead. It shared a trucker that the row added, and [dropped a depot](bug-untyped-correction-drops-outside-party.md).

**Tests.** `TestTruckerOfAnArrivalIsNotShared`, `TestTruckerThatARowWithoutAnEventTypeAddsToAnArrivalIsNotShared`.
