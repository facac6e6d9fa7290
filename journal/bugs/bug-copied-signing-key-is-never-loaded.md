# A signing key that was copied after its approval was never loaded

**Found by** an independent model that tested the runbooks.

**How it showed.** A participant of one node could not write until a restart, because the runbook's transfer of the leadership needs a second node. A
voter did not vote.

**Cause.** The agent read the keys only at its start, and after a restore's record.

**Fix.** An agent without its key looks for it every second. That replaces `ReloadKeys`.

**Tests.** `agent.TestAgentUsesAKeyThatBecomesUsableDuringAnEpoch` and `simulation.TestParticipantUsesAKeyThatIsCopiedAfterItsApproval`.
