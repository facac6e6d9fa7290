# A time of day was read as a year

**Found by** an independent model that tested the clients. In a file without years, `5 Jan 2015` (20:15) became midnight in 2015.

**Cause.** Each cell was read alone, and that one is a valid date.

**Fix.** If any time of the column ends in four digits that are a time of day and no year from 2000 on, such as `5 Jan 1405`, all times of that form are `INVALID`.
A file whose times all lie between 20:00 and 20:59 has the bytes of a list of dates, so no rule can refuse it and accept those.

Our first version also took `01-Jan-1900` for 19:00, which a tester found, and exempting 1 January then misread that day's files. The usual years of placeholders are exempt instead.
A `time_of_day` cell never counts as the year (`TestColumnOfTimesOfDayGivesNoYear`).

**Cost.** One mistyped year, such as `5 Jan 1027`, invalidates the other dates of that form, and names its line.

**Test.** `TestTimeOfDayInPlaceOfTheYearIsNoYear`.
