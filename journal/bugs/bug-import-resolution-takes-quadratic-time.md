# An import compared all pairs of a container's rows, and could not be cancelled

**Found by** a measurement of the limits of imports: 8,000 rows of one container took 6.5 s. Measuring 18 kinds of history then showed cubic time
for messages or readings of one rank: 500 readings of one row had not finished after 100 s.

**Cause.** The searches for copies, diverged moves, held amendments and converted moves each scanned all moves, and the hold `unordered` searched all paths for each pair.

**Fix.** Each search has an index by the values that a match must share, and the hold looks at 64 facts of a rank. The resolver, the admission of rows and
a dry run's plan check the call's context. On 60,000 random sets of up to 10 facts, the old and the new resolver gave equal moves and holds.

**Cost.** At the limit of 10,000 facts, on a busy machine, 17 kinds take under 0.3 s; the worst had taken 8 to 12 s, or not finished. Rows without an id that all have one
seal were still compared in pairs, which took up to 4 s with a batch for each row. Their index is now sorted by time and divided by batch, and the search
starts at the row's own time, so a hold names the nearest original.

**Tests.** `TestResolutionOfTwiceTheFactsTakesAboutTwiceTheWork`, `TestResolutionOfLongHistoriesAllocatesInProportionToTheirFacts`, `TestResolutionStopsWithItsContext`,
`TestResolutionOfRowsWithOneSealTakesLinearTime`.
