# Swapped private cells were not updated

Found by an independent model that tested the freight tasks. The record kept the shipper and the consignee in each other's column.

**Cause.** Only the sorted values were compared, to tolerate renamed columns.

**Fix.** A column that keeps its name must keep its value.

**Test.** `TestCopyOfARowIsNoSecondMove`.
