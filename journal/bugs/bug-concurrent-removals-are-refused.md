# Concurrent removals of healthy nodes were refused

**Found by** an independent model that tested the check before a removal.

**Symptom.** One of two commands failed with "is being removed too" in 3 of 8 runs, or took 30 s.

**Cause.** The check ends with its first proof, which usually comes from the node that has received the call. If that node was removed meanwhile, the refusal was final,
or the node waited for a commit of which it no longer heard.

**Fix.** That refusal now makes the command repeat its call, and a new check omits the leaving nodes. A node that is leaving ends the call, so the command goes to another.

**Test.** `TestConcurrentRemovalsOfHealthyNodesSucceed`.
