# A list showed the old owner at the position of a prefix change

**Found by** an independent model that tested the connectors.

**Symptom.** Two lists at one position differed, and a mirror from the first kept the previous owner.

**Cause.** Reads took the keyring's configuration, which changes only with the slot's certificate.

**Fix.** Every client read uses the configuration after its last entry; preparation keeps the certified one. The first attempt still failed:
a list's snapshot took its position from the shared lane, and the configuration from the marker. It now takes both from the lane.

**Tests.** `TestViewHasAConfigurationBeforeItsCertificate`, `TestListAtAPrefixChangeHasTheNewOwner`.
