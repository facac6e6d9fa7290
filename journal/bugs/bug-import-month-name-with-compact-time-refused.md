# `26-Jul-01 1405` was refused

Found by an independent model that imported public terminal reports. Each such row was `INVALID`.

**Cause.** A time of day without a colon was read only after a numeric date with a four-digit year.

**Fix.** It is read after any date, unless the whole text is a date.

**Tests.** `TestTimeOfDayWithoutAColonFollowsAnyDate`.
