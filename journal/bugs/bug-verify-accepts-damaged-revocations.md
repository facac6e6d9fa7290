# `backup verify` accepted damaged revocations

**Found by:** an independent model that tested the known bugs.

**Symptom:** With one flipped bit in `revocations.json`, or without the file, a restore accepted a removed node.

**Cause:** The file had no checksum, and a missing one was an empty list.

**Fix:** The file begins with a checksum, which earlier releases ignore. A backup with `nodes.json` must have it. A
digest in `backup.json` was rejected: a kill can separate two files, and a ledger directory has none.

**Test:** `TestVerificationFindsDamagedOrMissingRevocations`.
