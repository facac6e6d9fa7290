# Discarding a move's only row with an event type failed with an error about field names

**Found by** a model that read the fix for private truckers. The decision was stored, but its result was `INVALID`, and nothing listed the move.

**Cause.** The remaining row called for a correction that removes the event type, which custody cannot encode. The same holds for the event time.

**Fix.** The move is held as `differs`, with the two ways to settle it.

**Test.** `TestDiscardingAnArrivalSharesNoTruckerOfItsRowWithoutAnEventType`.
