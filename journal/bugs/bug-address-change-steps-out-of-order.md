# The steps for new addresses were in the wrong order

**Found by** an independent model that followed the runbooks.

**Symptom and cause.** After all nodes had moved, `node add` reached none of them. The manual renewed the certificates and updated the profile only in
later steps, and never copied the certificates.

**Fix.** The manual has those steps first.

**Test.** `operations.TestAddressChangeRenewsCertificatesAndProfilesBeforeItCallsANode`.
