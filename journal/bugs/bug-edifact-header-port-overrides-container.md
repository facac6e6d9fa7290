# The header's port overrode the container's

Found by an independent model that tried the faults in public reports about similar importers. A discharge was recorded at the
vessel's next port.

**Cause.** The header's LOC+11 always won.

**Fix.** Different ports make the move `INVALID`, unless the header's other port confirms the container's. We did not always
prefer the container's port, since that of a transshipment can be its final one.

**Test.** `TestPortsOfHeaderAndContainerMustAgree`.
