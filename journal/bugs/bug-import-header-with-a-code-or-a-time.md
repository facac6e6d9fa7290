# A second CSV header with a code or a time shared private cells

**Found by** an independent model that tested the import.

**How it showed.** The rows below `ISO 6346,Receiver,Booking` or `,Type,2026-12-11,Booking` committed with a booking as their seal.

**Cause.** An [earlier fix](bug-import-bad-row-invalidates-later-rows.md) took such a header for a bad move.

**Fix.** A truncated number needs four capitals that end with U, and then only digits. A time beside an invalid event type makes no move.
A truck without a container and with a word as its seal therefore stops the rows below it again.

**Test.** `TestHeaderWithACodeOrATimeIsDetected`.
