# A row without an event type repeated a manual gate-in, and shared its trucker

**Found by** an independent model that tested the importer's fixes.

**Cause.** The search for similar entries compared event types exactly, although an empty type matches any among imported rows.

**Fix.** A new movement is held as `conflict` if the company's own entry has its clock time, and one of the two has no type. That also covers a typed row after an untyped manual movement.

**Test.** `TestRowIsHeldIfOnlyAMissingEventTypeTellsItFromAManualMovement`.

The same tester's two other observations are no bugs. A file that states both moves shows that neither is a copy of the other, so its import commits a row that `--waiting`,
which has no file, holds. And the trucker of a `GTIN` row stays private after a manual correction to `GTOT`: its import has promised that, and no row says who took the container.
`TestTruckerFollowsThePresentEventTypeOfItsMove` has that case.
