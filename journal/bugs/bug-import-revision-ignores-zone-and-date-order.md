# A revision ignored the zone and the date order

Found by an independent model that read the importer. A revision such as `02/07/2026 10:00` was `INVALID` despite `--date-order`. A local time was compared with one that has
an offset as if it were in UTC, and the hour that repeats in autumn was guessed, so a newer row could be `superseded` with the exit code 0.

**Cause.** Revisions had a parser of their own, without the source's options.

**Fix.** They use the date order and the zone. A local time without a known instant is an interval, as an issue time is, and overlapping ones are unordered.

**Cost.** The next import of a container reads the revisions of its stored rows again. If they mix local times and offsets, that can correct their move.

**Tests.** `TestUnknownKeysAndOrdersDecideNothing`.
