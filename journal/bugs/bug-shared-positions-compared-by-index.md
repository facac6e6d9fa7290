# Reads ignored the generation of a shared position

**Found by** an independent model that tested the operator's tools. The model that fixed it found the cases of DCSA cursors, page tokens and `disclose`.

**How it showed.** A company that had missed an offline recovery answered `shared.2:5` with its abandoned `shared:5`: as an entry, a receipt, a
`minimum_position`, an `after` and a DCSA cursor. A watch from a lost position that connected before the recovery was applied later delivered 109 of
200 new entries without an error. A history's page token and a receipt's `disclose` from a lost position selected the new entry at that index.

**Cause.** `ResolvePosition` accepts a position that is still to come. Its callers checked it once, before any wait, and then compared only the index.

**Fix.** `HasPosition` compares the generation too. A wait ends when the position is applied or ruled out, and is followed by a second check.

**Cost.** A history's page token names the generation after a recovery. Nodes of 0.2.0 and of this release refuse each other's tokens for such entries.

**Test.** `TestPositionsOfAnotherSharedGenerationAreNotServed`.
