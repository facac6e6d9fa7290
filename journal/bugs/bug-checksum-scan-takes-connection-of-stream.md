# The checksum's scan took the connection of a stream

**Found by** an independent model that tested the fixes of the sink.

**Symptom.** With a role that may open two connections, one stream sometimes never started.

**Cause.** The scan connected together with the streams, and kept its connection.

**Fix.** It connects only while every stream has a connection, and disconnects otherwise. Without a third one, it logs each retry.

**Tests.** `TestRoleWithTwoConnectionsAndNoPrivilegeToCreateCopiesAgain`, which showed the race in most runs.
