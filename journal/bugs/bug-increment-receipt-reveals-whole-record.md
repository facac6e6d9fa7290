# The receipt of an increment revealed the whole record

**Found by** an independent model that tested the clients.

**Symptom.** The receipt of a booking that took two slots of a voyage held that voyage's private rate, also after a rejection.
`receipt verify` did not show it.

**Cause.** An increment's entry stores the record as its base and in its output, and a receipt has all bytes of its entry.

**Fix.** The node refuses such a receipt unless the caller sets `disclose` to `all`, and `receipt verify` prints those values. A record
that is only an integer needs no consent.

**Cost.** No receipt proves an increment of a field without the rest of its record. That would need a leaf that commits to the copies
separately, and could not cover the stored entries.

**Tests.** `TestReceiptRevealsAnIncrementedRecordOnlyOnRequest`.
