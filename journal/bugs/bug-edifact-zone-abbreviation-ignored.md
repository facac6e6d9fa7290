# A zone abbreviation was ignored

Found by an independent model that tried the faults in public reports about similar importers. `1405JST` with `--timezone
Europe/Amsterdam` was recorded 7 hours late.

**Cause.** The abbreviation was dropped, because several zones share one.

**Fix.** `--timezone` still gives the offset, but a move is `INVALID` unless the abbreviation can have that offset. A sender that
writes CET in summer now needs a fixed offset.

**Test.** `TestZoneAbbreviationMustAgreeWithTheTimezone`.
