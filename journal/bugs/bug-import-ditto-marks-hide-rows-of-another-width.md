# Ditto marks hid rows of another width

Found by an independent model that tested the clients. The rows between two `"` cells were in no result, with the exit code 0.

**Cause.** An enclosed row was recognized only with the header's cell count.

**Fix.** Any enclosed line with several cells and a number in the container's column counts.

**Tests.** `TestDittoMarksHideNoRowOfAnotherWidth`.
