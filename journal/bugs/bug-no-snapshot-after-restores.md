# Voters that have all restored a backup have no snapshot to join from

**Found by** an independent model that tested the operator's tools.

**Symptom.** After an offline recovery from backups, `node bootstrap --from-snapshot` fails with "it has no certified snapshot yet".

**Cause.** A node writes a snapshot only when it executes the snapshot's point, and a backup does not hold that file. A recovery opens no point, nor does an
admission within 10 minutes of the last one. Any governance change that starts an epoch opens one.

**Fix.** Under rule version 5, the first slot after a recovery opens a point if the consortium has participants. Voters that restore without a recovery get one
from the next admission, as before.

**Test.** `operations.TestRestoredVotersHaveASnapshotForANewParticipant`.
