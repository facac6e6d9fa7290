# Four quick governance changes left no snapshot to join from

**Found by** an independent model that tested the core.

**Symptom.** After four epochs in about a second, no voter had a snapshot, and `node bootstrap --from-snapshot` failed until the next epoch.

**Cause.** A node refused to write a fourth snapshot while three awaited the cleanup. The fourth was certified anyway, and the cleanup then removed the others.

**Fix.** The newest snapshot evicts an earlier one: the least recently downloaded or else the oldest, and never the certified one.

**Cost.** If two superseded snapshots are being downloaded, one of those downloads starts again with the certified snapshot.

**Test.** `attest.TestNewestSnapshotReplacesOneThatIsNeitherCertifiedNorDownloaded`.
