# A broken link between two leaders halted shared writes while a voter was silent

**Found by** an independent model that tested the fixes of relays and role changes.

**How it showed.** Neither leader handed over for 60 s, although they do if that voter is down.

**Cause.** The check counted every open connection.

**Fix.** A leader that lacks a link also hands over if its agent finds more than f companies unreachable.

**Limit.** A voter that sends heartbeats but no votes still hides the need. Handing over at every stall would let one dishonest company
move the others' leaders at will.

**Tests.** `e2e.TestLeaderWithoutALinkIsReplacedWhileAnotherVoterIsSilent`.
