# The status called a company with an expired certificate only "unreachable"

**Found by** an independent model that tested the operator's tools.

**Cause.** The status adds why the last handshake was refused, but only for a peer that has passed TLS.

**Fix.** A dialer also records that the node at its target's address presents an expired certificate. An acceptor does not, because anyone can claim a name there.

**Test.** `TestDialerNamesAnExpiredCertificateForAsLongAsItIsPresented`.
