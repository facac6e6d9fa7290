# After an interrupted import, the wrong reports counted as applied

Found by an independent model that tested an earlier fix of the importer.
A change of the remark reverted a manual correction of the seal. A reissued original
lost its values. A repeated file lost one `FAILED` change, and another was `superseded`.

**Cause.** All changes in the record of a pending move counted as unapplied, and no original. In that of a pending correction, none did.

**Fix.** The record's fields are compared with the entry. The last report that states a differing field is unapplied.

**Tests.** `TestReportsAfterAPendingStep`, `TestUnsentCorrection`.
