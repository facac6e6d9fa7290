# Issue times in the repeated hour were guessed

Found by an independent model that tested the importer. Of two changes issued at 02:40 summer time and 02:10 winter time, the later was `superseded`.

**Cause.** `time.ParseInLocation` chose one of the two instants.

**Fix.** Such an issue time is an interval, and messages with overlapping intervals are unordered.

**Tests.** `TestUnknownKeysAndOrdersDecideNothing`.
