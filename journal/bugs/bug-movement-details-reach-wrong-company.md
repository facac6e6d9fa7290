# Details were encrypted for the wrong company

**Found by** an independent model that tested the freight functions.

**Symptom.** A rejected gate-out with a mistyped number showed its trucker to the container's holder. A movement behind an offer
in one request was readable by the offer's receiver, and not by the carrier.

**Cause.** The node guessed the other party from the holder that it knew, and assumed that every earlier handoff of the request
had moved the container.

**Fix.** The node has an empty batch certified, so that it knows every entry up to the request's arrival and its own earlier
requests. It then runs the request through the contract in memory, and takes the parties from those outputs. An operation that is
going to be rejected gets no reader from the container. Because a rejected entry keeps its ciphertext, a condition in the contract
could not have closed the leak.

This costs one more round of consensus for movements, holds, remarks and corrections; a handoff names its readers and does not pay
it. A `receive` with details that another transfer overtakes is now rejected. The history checker names all members as readers,
since its model lacks that condition.

**Tests.** `TestOperationsArePreparedForTheStateInWhichTheyRun`.
