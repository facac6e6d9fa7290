# A sink whose role has two connections never compared its checksums

**Found by** an independent model that read the sink. Rows that a restore had changed stayed wrong.

**Cause.** The scan needed a third connection.

**Fix.** While that is refused, the custody stream runs the scan between two transactions. The sink asks for its own connection again each minute.

**Cost.** Such a scan delays changes, for up to 5% of the time.

**Test.** `TestRoleWithTwoConnectionsComparesChecksums`.

The same reader suspected that a failover empties the unlogged staged tables unnoticed. We promoted a standby during a staged copy of 30,000 containers.
The checksum showed the loss, and the sink copied again.
