# Details for over 100 readers were lost

**Found by** an independent model that tested custody.

**Symptom.** The operation committed, and not even its sender could decrypt it.

**Cause.** Grants were decoded up to the number of voters, 100, but encoded without a limit.

**Fix.** A grant of any committed length is decoded, which makes those entries readable. A new one for over 100 readers is refused,
because nodes of 0.4.0 could not read it.

**Tests.** `TestCommittedGrantBeyondTheReaderLimitIsDecoded`, `TestReadersOfOneEventStayWithinTheLimitOfAGrant`.
