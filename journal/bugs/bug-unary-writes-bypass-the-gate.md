# A flood of REST or unary writes starved a node's other clients

**Found by** a review of the journal: the gate that ended the collapse under thousands of streams did not cover those routes.

**Cause.** The Go scheduler has no priorities, so the calls kept the commits and the replies from running.

**Fix.** Small unary writes pass a gate of their own, and a refusal is delayed. A request with increments leaves either gate before it reads its records.

The fix comes from the refused submission, which measured it on two pinned cores, in two runs of 8 s each. Beside 4,000 REST callers, the p99 of an SDK client
fell from 557-631 ms to 75-99 ms, and the flood's rate from 11,800 to about 10,000 a second. A gate shared with the streams cost that client over half of its
writes. Those runs were not repeated on this code.

**Tests.** `server.TestUnaryAndRESTWritesPassTheGate` and `TestDelayedRefusalKeepsItsDeadline`.
