# A leader with an expired certificate kept leading

**Found by** an independent model that tested the operator's tools.

**How it showed.** Its followers kept replicating with it over their open connections. The other companies' new leaders refused it, so the company's shared
writes stayed pending, and `node transfer-leadership` failed.

**Cause.** A node verified the certificate of an open connection again only when the CAs changed.

**Fix.** Connections inside a company, links between companies and served streams end when the peer's certificate expires. The other nodes then elect a leader.

**Cost.** A connection that was opened before a renewal is opened again once, at the old certificate's expiry. A company whose certificates have all expired
now stops at once instead of at its next reconnection.

**Test.** `transport.TestConnectionsAndStreamsEndWhenTheirCertificateExpires`.
