# A request of increments stopped every node during an archive outage

**Found by** an independent model that tested the storage.

**How it showed.** One request incremented 4,000 recent records and an archived one. All nodes exited with "read private entry", also at each restart.

**Cause.** An increment needs the record's value, which only the entry of its put holds. The receiving node attached those values up to 1 MiB, and accepted
the rest without a look. Apply then read them, and a failed read was fatal. A payload without room for its bases took the same route.

**Fix.** Two parts, neither of which changes an outcome or a format.

- The receiving node reads every value that the request needs, and refuses the request if it cannot. It attaches each value once, oldest first, up to
  8 MiB, and apply uses a base for all increments of the request. The remaining values must be in local entries.
- Apply repeats a failed read until the repair or the archive supplies the entry. That covers the logs of earlier releases, a put that overtakes the
  request, and damage on a node other than the receiving one.

| Rejected option | Why |
|---|---|
| Attach every value | 10,000 records of 16 KiB exceed a log entry. |
| Refuse every request beyond the limit | A healthy company would refuse a legal request, or a whole SDK batch. |
| Let apply drop a request that lacks a base | It changes outcomes, and a put in the same request needs the read anyway. |
| Release the state's lock during the retries | Queries would see half of a log entry. |

**Cost.** A node that waits in apply serves nothing until its segment is repaired. A request with over 8 MiB of values, of which the rest is archived, is
refused and must be divided. The node now discards a base that a client supplies in a raw call, because other transactions would rely on it.

**Tests.** `records.TestApplyReadsNoEntryForIncrementsWithinTheLimitOfBases`, `TestIncrementsBeyondTheLimitOfBasesNeedReadableLocalEntries`,
`TestIncrementInAFullPayloadNeedsALocalEntry`, and `node.TestFailedEntryReadIsRepeatedAndNeverCondemnsTheLedger`.
