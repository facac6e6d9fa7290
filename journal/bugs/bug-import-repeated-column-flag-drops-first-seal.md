# A repeated mapping replaced the first

Found by an independent model that imported public terminal reports. Of two `--column seal=` flags only the last applied, with the exit code 0.

**Cause.** The flags were read into a map.

**Fix.** Two values for one key of `--column`, `--pattern`, `--party` or `--location-code` are refused, also in a source's file. Flags without an effect are reported.

**Tests.** `TestRepeatedMappingIsRefused`, `TestUnusedFlagsAreReported`, `TestImportOfWaitingRowsReportsTheFlagsOfAFile`.
