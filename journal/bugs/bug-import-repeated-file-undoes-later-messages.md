# A repeated EDIFACT file restored a cancelled move or retracted its reissue

**Found by** an independent model that tested the clients, and by generated histories that were imported twice.

**How it showed.** An original with the minute of its cancellation committed again. A repeated cancellation retracted a later reissue.
A reissue that equalled the cancelled original was `SKIPPED`, although the move was retracted.

**Cause.** An original with other values than the last change counted as a reissue, even if the record had it. A repeated change found the reissue's
record by its time. A cancelled record without an entry took the container's next entry for its own.

**Fix.** A stored original before a cancellation is `superseded`. A stored report keeps its record. A repeated cancellation retracts no other entry than
its own. A new cancellation that precedes a stored original of its minute is `ambiguous_row`. The second rule alone retracted more reissues than before,
which showed the third cause. A second import broke 521 of 47,512 generated histories, and then 3.

**Cost.** A true reissue with the issue time, the number and all values of the first original needs `--retry-rejected`.

**Test.** `TestAmendmentThatCanConcernAnotherMove`.
