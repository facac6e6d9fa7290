# A registrant could not register a container that was freed from a removed holder

**Found by:** an independent model that followed the procedure for removing a company.

**Symptom:** After the annulment, the company that had first registered the container got `not_authorized`, although no claim of it was false.

**Cause:** Every annulment banned the registrant, which is meant for a squatter that hands the container to an accomplice.

**Fix:** Under rule version 3, an annulment whose holder is no member clears the stored registrant. The removed holder stays banned. Checking the
membership at the next registration was rejected: the accomplice's later removal would lift a squatter's ban, and a holder's return would restore it.
An annulment under version 2 keeps its ban. Another member can then register the container and hand it off.

**Tests:** `TestRegistrantRegistersAContainerThatWasFreedFromARemovedHolder`, `TestRemovalAfterAnAnnulmentKeepsTheRegistrantBanned`.
