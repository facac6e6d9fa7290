# A truck became the shared vessel

Found by an independent model that followed leads from custody. `TDT+20` with the mode 3 shared the plate as the vessel, and the trip as the voyage.

**Cause.** The mode of transport was ignored.

**Fix.** Road and rail give the inland carrier. A message with the text of a stored one is that fact, so the new reading corrects nothing.

**Tests.** `TestMainCarriageByLandIsNoVessel`, `TestFactsOfRelease040WriteNoSharedEntry`.
