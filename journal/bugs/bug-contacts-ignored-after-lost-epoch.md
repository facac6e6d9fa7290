# The contacts file of a recovered consortium was ignored

**Found by** an independent model that tested the operator's tools.

**Symptom.** The voters recovered at new addresses. A participant that held an abandoned epoch ignored their contacts file, served the lost entries, and could not rejoin.

**Cause.** A contacts file counted only if its epoch number exceeded the ledger's, but a recovery reuses the numbers of the epochs that it abandons.
For the same reason, a file from an abandoned epoch overrode the recovered ledger.

**Fix.** `Config.CompareEpochs` compares the recoveries first. The node and the restore use it.

**Test.** `operations.TestContactsFileOfARecoveryOverridesAnAbandonedEpoch`.
