# A pending write kept its access log entries without a charge

Found by an independent model that read the code for bad input. It was not reproduced on a node.

**Cause.** A write keeps an entry for each of up to a million clauses until its outcome, and its reservation covered only payloads and results.

**Fix.** The reservation includes the entries.

**Test.** `TestAccessEntriesOfAWriteAreCounted`.
