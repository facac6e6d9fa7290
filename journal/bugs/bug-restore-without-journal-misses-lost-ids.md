# A restore without a journal of request ids let two kinds of lost id pass

**Found by** an independent model that read that restore; tests confirmed both.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A lost undated id ran again if the restoring machine's clock was ahead. | That clock alone selected the last window. | The ledger's own time counts if it is earlier. | `TestLostIDIsRefusedAlthoughTheRestoreHasAFastClock` |
| A request that had run could get a final refusal. | A refusal has no transactions to compare with the lost ones. | For that window, the refusal of any id that may be lost is answered as expired. | `TestLostIDGetsNoFinalRefusal` |

The same reader found that lost retired keys alone made a restore stop at possible retries (`TestRestoreWithoutItsRetiredKeysHasLostNoRequest`), and that no warning named lost ids. Both are fixed.
