# A correction without an event type published a private trucker

Found by an independent model that tested the importer's second fixes. A row that corrected a gate-in's time, with an empty `event_type`, sent its trucker too.

**Cause.** Only the latest row's own event type decided whether the trucker is private.

**Fix.** A row without an event type sends no outside party if a row of its move has a private trucker. Open: if no earlier row has a trucker, the facts do not show that the column names one.

**Tests.** `TestTruckerOfAnArrivalIsNotShared`; `TestTruckerThatARowWithoutAnEventTypeAddsToAnArrivalIsNotShared` is expected to fail.
