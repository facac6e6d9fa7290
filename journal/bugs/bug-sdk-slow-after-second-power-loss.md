# The SDK resumed late after a power loss during a start

**Found by:** an independent model that tested on separate machines.

**Symptom:** Writes resumed about 5 s after the companies had leaders.

**Cause:** Probably a connection that the kernel had accepted before the power was cut. Nothing was left to retransmit, so it
waited for the handshake timeout. This was not reproduced on one machine.

**Fix:** TCP keepalives probe the node every second during the TLS handshake.

**Test:** `TestHandshakeProbesASilentNodeEverySecond`.
