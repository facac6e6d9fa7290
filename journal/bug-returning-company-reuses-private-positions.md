# A returning company reuses private positions

**Found by** an independent model that tested the operator's tools.

**How it showed.** A company was removed, and lost its data and `node.bootstrapped`. It returned with `add-company --same-company` and
`node bootstrap --from-snapshot`. Of 100 new writes, 97 got the position and version of earlier ones, and `nerova audit` failed. Release 0.2.0 does the same.

**Cause.** `createStorageFromSnapshot` refuses only a voting member, and ignores the company's earlier batches in `LastBatchNumbers`.

**Fix and test.** There are none yet.
