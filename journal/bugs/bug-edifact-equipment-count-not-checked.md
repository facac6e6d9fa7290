# A wrong equipment count was accepted

Found by an independent model that tested the freight tasks. A message whose CNT+16 named more containers than it had exited with
0.

**Cause.** CNT was ignored, because several senders always write 1.

**Fix.** Any other wrong count makes the message `INVALID`.

**Test.** `TestEquipmentCountIsChecked`.
