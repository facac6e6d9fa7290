# A new company could never read a handoff to it

**Found by** an independent model that tested the global layer.

**Symptom.** A company that was cut off while another was added handed it a container. The handoff committed with the sender as
its only reader.

**Cause.** The node dropped a party that its own epoch did not list, while the contract checks the epoch of the commit.

**Fix.** A request with details that names a company which the node does not know waits for a confirmation of the current epoch.

**Tests.** `TestCompanyAddedDuringTheSendersOutageReadsItsHandoff`.
