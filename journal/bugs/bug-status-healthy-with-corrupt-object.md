# The status stayed healthy with a corrupt object for hours or for good

**Found by:** an independent model that tested backups.

**Symptom:** After a flipped bit in a log object, the lag was 0 while a restore failed.

**Cause:** The leader read objects only once an hour, and then a random sample of 64, which need never include a given one.

**Fix:** Every 5 s it reads the next 8 objects that a restore needs, or 256 KiB on average, and so completes a pass over all of them. A corrupt one
starts the lag and a base backup. This replaces the hourly sample.

**Cost and limits:** Up to 16 more requests every 5 s, and 4.2 GiB of downloads a day. A pass takes about 6 hours for each GiB, or 15 for a day's 86,400
log objects, and a new base backup starts another. No status can show damage before its read (`TestStatusShowsACorruptObjectBeforeItIsRead`, expected to fail).

**Test:** `TestStatusShowsACorruptLogObjectBeforeTheNextCheck`, `TestStatusShowsTheDamageOfEachObjectWithinTwoPasses`.
