# One valid request of increments stopped its company for a minute

**Found by** an independent model that tested access and limits.

**How it showed.** 998 counters were in one entry of 2 MB. A request with 440 rejected updates of all of them kept every node in apply for a minute.

**Cause.** Apply read and decoded the whole entry for each increment without a base, and a rejected transaction stores no row.

**Fix.** A base now serves all increments of its request. Apply keeps the values of an entry that it has read until the request ends, which covers a put
in the same request. The receiving node adds up what apply would still read, and refuses the request above 1 GiB.

**Tests.** `records.TestBaseOfARejectedTransactionServesTheLaterOnes`, `TestApplyReadsAnEntryOfTheSameRequestOnce`, and
`replica.TestIncrementUsesTheBaseOfAnEarlierTransactionOfItsRequest`.
