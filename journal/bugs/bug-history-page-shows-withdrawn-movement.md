# A page of a history showed a withdrawn movement as effective

**Found by** a model that compared the Go and Python projections, and then each page of random histories with the whole.

**Symptom.** The status of a movement depended on the page size, in two cases:

- Under rule version 3, a transfer is reversed, a later entry refers to it, and then the transfer before it is reversed. On a page that
  began after the first reversal, the movements of the second reversed custody stayed effective. Real nodes showed this.
- A late movement commits after the annulment of its custody. It was effective on a page that began after the annulment.

The DCSA feed reads the same partial projections.

**Cause.** A projection of the newest entries adds the older transfers that they refer to, but not the older reversals and annulments. A withdrawn
transfer therefore counted as standing.

**Fix.** A reversal also ends the later custodies if the projection lacks entries after them, because only the last custody can be reversed.
For a late movement, the reader follows the holder changes back to its transfer, and adds the annulments and that transfer's reversal. Reading all
entries back to each reference would be simpler, but one old reference could then put a recent page beyond the limit of a query.

**Cost.** A page with a late movement reads the holder changes since that movement's transfer, at most 100,000.

**Tests.** `TestPartialProjectionAgreesWithTheWholeHistory`, `TestPartialProjectionReversesMovementsAfterAnEarlierReversal`.
