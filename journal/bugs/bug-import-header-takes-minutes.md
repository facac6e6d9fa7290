# A long header cell made an import parse for minutes

**Found by** an independent model that tested the memory limits.

**Symptom.** A dry run of a 0.9 MB file with a header cell of 250 kB took over 200 s, and large private requests were refused meanwhile.

**Cause.** The search for repeated headers normalized the header again for each row, while the call held the memory for decoding.

**Fix.** The header is normalized once, and an import [returns that memory](bug-waiting-imports-block-private-writes.md) before it parses.

**Test.** `TestLongHeaderCellIsNotReadAgainForEachRow`.
