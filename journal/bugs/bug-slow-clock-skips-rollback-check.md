# A slow clock disabled the check for a rollback

**Found by** an independent model that tested the ordering between companies. Release 0.4.0 has it too.

**Symptom.** A voter's three nodes were reverted to old disks, and booted with clocks that were 10 minutes behind. The company signed during its catch-up, and the retry of an acknowledged request committed a second time.

**Cause.** A node skipped [the check](bug-rolled-back-companies-fork.md) once it had applied a slot that was dated after its own start. Under a slow clock, an old slot is.

**Fix.** Only a passed check counts. A leader whose agent has passed it, or needed none, tells the company's other nodes twice a second. No disk holds that fact, so no rollback can restore it.

**Rejected.** A record in the company log would itself be rolled back, or replayed.

**Cost.** A node that has only followed a leader of 0.4.0 runs the check when it first leads. That delays shared writes by a round trip, or by 2 s while another company is down.

**Test.** `generation.TestRollbackSearchEndsByAnAgentsCheckAndNotByTheSharedTime`.
