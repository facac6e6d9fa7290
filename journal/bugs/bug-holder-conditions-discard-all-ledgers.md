# Many holder conditions made a company discard its ledgers

**Found by** an independent model that tested the core.

**Symptom.** One valid private request with holder conditions on 180,000 containers made every node report damaged
storage. With slightly other contents, its later transactions were rejected for good with `undeclared_read`.

**Cause.** The leader stopped recording a request's shared rows at 16 MiB. A container that was registered as marked has
two rows. If the limit fell between them, apply saw the first without the second, which the contract reports as corruption.

**Fix.** Once a transaction has read an undeclared row, its panic is only a consequence, and the outcome is
`undeclared_read`. Logs of earlier releases therefore replay. The leader now records all rows or none. Up to 32 MiB the
request runs. Above that, it logs the request with a slot that no marker has, which every release drops without storing the
id. The called node refuses the request as invalid once each copy that it sent has been dropped in that way.

We rejected a limit on the number of conditions: rows differ in size, and custom contracts read others.

**Cost.** A log entry can reach about 50 MiB. The text of `undeclared_read` still names 16 MiB, because it is hashed.

**Tests.** `execution.TestUndeclaredRowIsNoCorruption`, `replica.TestRequestWithTooManySharedRowsRunsNoTransaction`,
`service.TestOversizedRequestIsRefusedOnceNoCopyCanRun`.
