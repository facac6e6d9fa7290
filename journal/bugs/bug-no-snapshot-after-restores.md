# Voters that have all restored a backup have no snapshot to join from

**Found by** an independent model that tested the operator's tools. **Open.**

**Symptom.** After an offline recovery from backups, `node bootstrap --from-snapshot` fails with "it has no certified snapshot yet".

**Cause.** A node writes a snapshot only when it executes the snapshot's point, and a backup does not hold that file. A recovery opens no point, nor does an
admission within 10 minutes of the last one. Any governance change that starts an epoch opens one.

**Why it is open.** The schedule of points is part of the consortium's rules, so opening one at a recovery needs rule version 5. A node alone could only
replay the whole shared chain into a second state. That was not tried.

**Test.** `operations.TestRestoredVotersHaveASnapshotForANewParticipant`, which is expected to fail.
