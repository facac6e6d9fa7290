# Gate moves of directory D.00B were refused, and their location dropped

Found by a model that compared the importer with the SMDG profiles. BGM 109 and 111 were `INVALID`, and a move with LOC+175 was
recorded without its location.

**Cause.** Only the codes of D.95B were known.

**Fix.** The importer reads those codes, and the character set UNOL.

**Test.** `TestCodesOfDirectory00BGiveTheSameRows`.
