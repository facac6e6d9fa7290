# A pending disclosure read as "not a reader"

**Found by** an independent model that tested custody.

**Symptom.** The prefix owner and the giver got `CONFIDENTIAL`, and later `DECRYPTED`.

**Cause.** Only the holder's node looked for a pending disclosure.

**Fix.** Every node reads the rows of both roles, and finds a giver that a reversal has removed in the history.

**Cost.** Up to three more reads of the state for each hold or remark that a company cannot decrypt.

**Tests.** `TestPendingDisclosureIsUnavailableForEachRecipient`.
