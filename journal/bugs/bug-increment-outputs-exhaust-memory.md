# The outcomes of a request of increments took gigabytes

**Found by** two independent models, which tested access and limits, and the storage.

**How it showed.** 10,000 increments of one record of 16 kB took a node to 1.5 GiB. Repetitions of the request, or sixteen calls of `GetRequest`, took it
past 3 GiB.

**Cause.** Each outcome held the record's whole new value, which no answer contains. An outcome that was read from the chain also kept its whole entry alive.

**Fix.** `lane.OutcomeList` collects the outcomes on both routes. It copies them, without the values.

**Test.** `replica.TestOutcomesOfARequestOmitIncrementedValuesAndTheEndOfLongReasons`.
