# The manual allowed foreign keys that stop the sink

**Found by** an independent model that tested the fixes of the sink.

**Symptom.** With a key from `events` to `containers`, the sink exited at the next registration, as 0.4.0 does.

**Cause.** A new sentence of the manual allowed every foreign key. The feed gives an event before its container, a page can end between them, and an annulled container keeps its holds.

**Fix.** No order of writes satisfies such a key, so the sentence now names the keys that work. The sink's error names the constraint.

**Tests.** None; no code changed.
