# Calls without a credential wrote any number of lines into a node's log

Found by an independent model that tested the use of libraries. 20,000 admin calls with a JWT of an unknown key gave 20,000 lines in under a second.

**Cause.** Such a call is administrative, and its `UNAVAILABLE` did not count as a refusal.

**Fix.** An admin call whose credential is not accepted is a refusal, whatever its status.

**Test.** `TestAdminCallsWithAnUnknownKeyCountAsRefusals`.
