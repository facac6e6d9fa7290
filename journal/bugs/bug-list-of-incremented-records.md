# A page of incremented records had no size limit

**Found by** an independent model that tested the clients.

**How it showed.** `nerova record list` failed on 10,000 incremented records of 7 kB, because one page had 70 MB.

**Cause.** A page counted the payloads of its entries. An incremented value is in the entry's output.

**Fix.** It counts the output too.

**Test.** `records.TestPageOfIncrementedRecordsEndsAtItsSize`.
