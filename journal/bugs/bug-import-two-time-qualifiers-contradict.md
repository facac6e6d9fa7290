# A move with contradicting `DTM+7` and `DTM+203` committed with one of them

**Found by** an independent model that tested imports. So did one whose `LOC+165` and `LOC+175` named different ports.

**Cause.** Only segments with one qualifier were compared.

**Fix.** The row is `INVALID` if the two times differ by more than their precision, or the two UN/LOCODEs differ. A header's pair counts only for a move that uses it.

**Cost.** A sender that puts another time in the second qualifier must omit that segment.

**Test.** `TestBothQualifiersOfATimeOrALocationMustAgree`.
