# A retried `--apply` sent its move twice

Found by an independent model that tested the clients. After a lost response, the SDK repeated a decision, which offered a container again that the receiver had just declined.

**Cause.** A decision had no id, so each attempt was a new one.

**Fix.** Both SDKs send one `nerova-decision-id` in all attempts of a call, and a fact stores the digests of its last eight. A field of the request was rejected, because a node of 0.4.0 refuses an unknown REST parameter.

**Cost.** A node of 0.4.0 ignores the header.

**Tests.** `TestInterruptedImportsSendNothingUnexpected`, `TestAttemptsOfOneDecisionHaveOneID`, `test_attempts_of_one_decision_have_one_id`.
