# A reissued load showed one carrier's remark to another

Found by an independent model that tested the importer. A load with the receiver's confidential remark was cancelled, and reissued for a competitor, who then read the remark.

**Cause.** A replacement entry copied manual corrections whenever the receiver changed. The hold for that ran only while the first entry stood.

**Fix.** They are copied to a new receiver only if `--apply` on that hold has approved this receiver, which the binding stores. The same holds for another company's correction that a converted change of 0.3.0 has taken from the ledger.

**Cost.** An approval under 0.4.0 whose reversal is still open at the upgrade sends only the file's values.

**Tests.** `TestLoadsLeaveTheRightHolderOrAHold`.
