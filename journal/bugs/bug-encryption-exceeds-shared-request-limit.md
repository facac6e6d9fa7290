# A shared request just under 4 MiB is refused as larger (open)

**Found by** an independent model that tested the clients. 10,000 remarks in a body of 4.11 MB were refused as 4,240,000 bytes.

**Cause.** The node adds an envelope to each custody operation, and the result must fit in one batch.

**Not fixed.** The check is not what is wrong: see [the limits without a fix](../limits-without-a-fix.md#open-with-a-fix-that-was-not-made).
The refusal is immediate and writes nothing, and two smaller requests succeed.

**Test.** `TestSharedRequestIsMeasuredBeforeItsEncryption` is expected to fail.
