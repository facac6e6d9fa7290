# A returning company reused private positions

**Found by** an independent model that tested the operator's tools.

**How it showed.** A company was removed, and lost its data and `node.bootstrapped`. It returned with `add-company --same-company` and
`node bootstrap --from-snapshot`. Of 100 new writes, 97 got the position and version of earlier ones, and `nerova audit` failed. Release 0.2.0
does the same. So did a bootstrap without a snapshot, if the company had replaced its signing key: version 6 followed version 43.

**Cause.** A bootstrap always starts generation 1, and refused only a voting member. In a replay, the rollback check excused every lost
batch whose key the node lacked, although no restore had retired that key.

**Fix.** The bootstrap refuses a company that any epoch has removed, which the snapshot's verified manifest shows. `LastBatchNumbers` would
miss a company with only private writes. A replay asks for the manifest too, if it has a contacts file, after it has found that the company does
not run. In generation 1, any lost batch now stops the node.

The refusal points to `backup restore`, which starts a new generation. Without a backup, the only other way back was a new name, with an
annulment of each container. So the restore takes `--without-backup`, and then starts from an empty ledger. It replays the shared chain, because
only the batches hold the company's [shared request ids](bug-restore-repeats-shared-request.md), which a start from a snapshot forgot.

**Cost.** A company that was removed before it ever ran must restore too. One that has returned by a replay under an earlier release stops at
the upgrade, until it is restored from its `ledger` directory. A replay that can ask no member takes private writes until it meets its first lost
batch, like [any rolled-back company](../limits-without-a-fix.md).

**Tests.** `TestReturningCompanyReusesNoPositionVersionOrRequestID`, `TestReturningCompanyWithOnlyPrivateWritesCannotBootstrap`,
`TestReplayStopsAtALostBatchOfAReplacedKey` and `TestRestoreWithoutABackupNeedsAnotherFounder`.
