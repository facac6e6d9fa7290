# Two companies with unlisted leaders never connected

**Found by** the models that had documented it as a limit.

**Symptom.** Two companies each added a node, and both new nodes became leaders before governance had published their addresses. The two
companies had no link until an operator moved a leader. Where the quorum needed both, shared writes stopped, and so did the approval of the addresses.

**Cause.** Only leaders accept a link, and each dialed only the other company's listed nodes. Their probes were answered, so neither counted as cut off.

**Fix.** A leader counts as cut off if nobody has ever dialed it, and it has had no link for 5 s to a company that answers its probes.
That lasts until it is dialed or the epoch ends, so the leadership ends at a listed node. No format changes. A company that has no leader, or a
dishonest one, can thus cause one move for each unlisted node in an epoch.

We rejected exchanging addresses outside governance, since a dishonest company could make nodes dial any host. If both companies have removed
every listed node, neither knows an address of the other, and that remains so until `update-company`.

**Test.** `TestSharedWritesResumeWhenTheLeadersOfTwoCompaniesAreUnlisted`.
