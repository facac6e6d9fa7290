# Valid offsets and notes were refused

Found by an independent model that tested the importer's fixes. `22:00 -0500` counted as a night shift, and a note whose second line starts with a container number as a hidden row. `10:00:00-12:00` was read as an offset.

**Cause.** The patterns for time slots and ditto marks were too wide, and the first did not cover seconds.

**Fix.** A port's offset in a form that programs write is no slot, and a line with a space after each delimiter is a row only if it has the header's width.

**Tests.** `TestUsualOffsetIsNoTimeSlot`, `TestNoteCanStartALineWithAContainerNumber`.
