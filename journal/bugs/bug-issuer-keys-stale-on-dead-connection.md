# A node kept an issuer's withdrawn key after a connection went silent

Found by an independent model that tested the use of libraries. After one HTTP/2 connection to the issuer stopped answering, a JWT of a
withdrawn key got 200 and one of the new key 503, still after 150 s.

**Cause.** A request's timeout resets only its HTTP/2 stream. The connection stayed in the pool, and nothing checked it.

**Fix.** Package `httpclient` has one transport for external services, which sends a ping after 10 s of silence and closes the connection 10 s
later. The archive's client needs none: it speaks HTTP/1, where a timeout closes the connection.

**Cost.** One fetch can still fail on the silent connection, so a withdrawn key can last one more minute.

**Test.** `TestRetryLeavesSilentHTTP2Connection`.
