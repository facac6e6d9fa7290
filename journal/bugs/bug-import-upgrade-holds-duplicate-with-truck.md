# A duplicate with a truck held its move after the upgrade

Found by an independent model that tested the importer's fixes. The duplicate and the later cancellation were `invalid_sequence`.

**Cause.** The stored message has the truck of `TDT+20` as its vessel, and the new reading has not.

**Fix.** A message takes the vessel, the voyage and the outside party of a stored message about its move that has equal transport segments. `TDT+20` gives the operator in every mode again, which a rail load needs.

**Tests.** `TestLaterFilesContinueTheFactsOfRelease040`, `TestRailLoadHasTheOperatorOfItsMainCarriage`.
