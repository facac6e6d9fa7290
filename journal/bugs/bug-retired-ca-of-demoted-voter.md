# The retired CA of a demoted voter stayed trusted

**Found by** an independent model that followed the runbooks.

**Symptom.** A demoted voter had run the whole rotation for a stolen node. A copy of that node still connected to every voter, fetched the entries up to
the demotion, and decrypted their details.

**Cause.** The voters' link accepts a former voter, so that it can fetch the end of its last epoch. It used the CAs of that epoch, and read them only when
an epoch began. A participant changes its CAs in its row, without an epoch.

**Fix.** A former voter that has a participant row gets the row's current CAs in each handshake. That covers a removed voter that returns as
a participant, and one that is removed again. Connections that the new CAs do not cover are closed.

**Failed attempt.** The first fix copied the row's CAs to the link at each poll of the configuration. The stolen copy connected between the change and the next poll.

**Test.** `operations.TestRetiredAuthorityOfADemotedVoterIsRefused`.
