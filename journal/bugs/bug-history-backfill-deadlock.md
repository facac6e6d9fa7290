# Two joined companies blocked each other for a minute

**Found by.** An independent model that tested the global layer.

**Symptom.** Both stopped copying their earlier entries for 60 s, although the founders were healthy. It also happened when one
had all entries, but had not opened them yet after its start.

**Cause.** A server that lacked a range fetched it from other companies while it held the requester's budget. The request could
return to it, and wait for that budget.

**Fix.** The server answers only from its own disk and archive, and otherwise refuses, so the requester asks its next source. A
joined company therefore cannot supply a snapshot to a later one until it has copied the last entry of each earlier epoch.

**Test.** `TestServerPassesNoRequestOnToOtherCompanies`.
