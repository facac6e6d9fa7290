# An offline recovery was refused from four participants on

**Found by:** an independent model that tested the global layer. A second model found the same limit in receipts.

**Symptom:** `recovery apply` failed with "limit 8192" after step 1 had deleted the old signing keys, so shared writes
stayed pending. `receipt get --disclose` failed in the same way from about 700 positions.

**Cause:** The gRPC server held every request but a submit or an import to the limit for point reads. A plan holds a
configuration and one CA for each participant.

**Fix:** `hasVariableSize` lists the requests that hold a list or a document. They have only the general limit of 17
MiB, and are charged to the memory budget as before. No other request has a repeated field or a document.

**Test:** `TestOnlyRequestsWithAListOrADocumentMayExceedTheReadLimit`, `TestSevenOfNineCompaniesRecover`.
