# A client certificate of a retired CA worked on its open connection

**Found by** an independent model that tested the operator's tools.

**Cause.** The node verified a client certificate once for each connection.

**Fix.** A verification lasts for one second.

**Test.** `server.TestCertificateOfARetiredAuthorityIsRefusedOnAnOpenConnection`.
