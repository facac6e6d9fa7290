# A row with only a container put a departed container back in the yard

**Found by** an independent model that tested the clients.

**Cause.** In a list with `event_type` or `event_time`, each may be empty, so a row with no value at all became an undated movement without a type.

**Fix.** That row is `INVALID`. A list with only `outside_party` keeps its empty cell, which states a return.

**Cost.** A row that only updates private cells needs one shared cell too.

**Test.** `TestRowWithOnlyAContainerIsNoMovement`.
