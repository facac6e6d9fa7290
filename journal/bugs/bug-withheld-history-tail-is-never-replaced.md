# Nodes never replaced a history object that the store refused to send

**Found by:** an independent model that tested backups.

**Symptom:** On a store that verifies checksums, a corrupt `history/*.tail` stayed, with a healthy status. A restore then lacked the
shared entries from before the company's snapshot.

**Cause:** A withheld object counts as damaged only if the store serves another one, which had to have the same prefix. The tail is
the only object of `history/` until a segment is sealed.

**Fix:** Any object of the company serves as the control. A withheld object now costs a listing of all of them.

**Test:** `TestWithheldObjectIsDamagedIfItIsTheOnlyOneOfItsPrefix`.
