# The outcome of a committed request exceeded the limit of a response

**Found by** an independent model that followed the known leads.

**How it showed.** 10,000 rejections, each of which quoted a key and a field of control characters, made a response of over 64 MiB. No gRPC client could learn
the outcome.

**Cause.** A reason has no limit, and quoting takes four bytes for such a character.

**Fix.** The answer to a request holds the first 2 KiB of each reason. The entry keeps all of it, since its text is hashed.

**Test.** `replica.TestOutcomesOfARequestOmitIncrementedValuesAndTheEndOfLongReasons`.
