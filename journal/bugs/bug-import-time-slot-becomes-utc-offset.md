# A time slot was read as a UTC offset

Found by an independent model that tested the clients. `22:00-06:00`, `1000-1100` and `10:00-11` committed with their end as the offset.

**Cause.** The check for ranges needed two colons and a later end.

**Fix.** It covers every spelling that the parser reads, and a shift of up to 12 hours across midnight.

**Cost.** An evening time with a western offset that contradicts `--timezone` must be written with `T`.

**Tests.** `TestTimeSlotIsNoOffset`.
