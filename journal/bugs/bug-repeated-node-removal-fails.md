# A repeated `node remove` failed

**Found by** an independent model that tested the core.

**Symptom.** A removal ended as unknown although it had taken effect. Its repetition exited with 1: "expected one of the members".

**Cause.** The command refuses a name that is no member, to catch typing errors, and could not tell a removed node from an unknown one.

**Fix.** The status lists `removed_nodes`. `node remove` and `node replace` accept those names, and the node confirms the removal again.

**Test.** The last step of `e2e.TestRemovalIsRefusedWhileOnlyTheRemovedNodeHasAnOldSegmentIntact`.
