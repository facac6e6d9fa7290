# Attached containers were ignored without a note

**Found by** an independent model that read the parser. A bundle of flat racks has one `EQD`, and an `EQA+CN` for each other rack.

**Cause.** `EQA` was only a private segment.

**Fix.** The import counts those without their own `EQD` in the message, and names the first. We record no move for them: the segment has no load, seal or operator.

**Test.** `TestAttachedContainersAreReported`.
