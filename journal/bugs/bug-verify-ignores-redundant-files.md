# `backup verify` said "intact" after a flipped bit in some files (no restore is affected)

**Found by:** an independent model that checked the promises.

**Symptom:** A flipped bit in `nodes.json`, `format` or one copy of the manifest was not reported, although the help said that the command checks every file.

**Cause:** A restore needs none of those bytes. Only `create` reads `nodes.json`, beside the configured peers. A damaged `format` repeats the migrations,
and the manifest's file holds two copies. The next `create` writes all three again.

**Fix:** Only the help, which now names what a restore needs.

**Test:** `TestFlippedBitInARedundantFileChangesNoRestore`, which also passed before.
