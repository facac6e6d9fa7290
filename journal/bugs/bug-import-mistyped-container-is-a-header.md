# A mistyped container made the later CSV rows invalid

**Found by** an independent model that tested the clients.

**How it showed.** The rows below `mscu1234,port1,ML NL123456` were `INVALID`.

**Cause.** An [earlier fix](bug-import-header-with-a-code-or-a-time.md) accepted only four capitals and digits as a truncated number.

**Fix.** Three or four letters and a digit count too, if a shared cell has a serial number or a value of another move, and no restricted column has a name.

**Test.** `TestMistypedContainerFailsAlone`.
