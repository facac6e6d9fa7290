# Import: declared copies, and no invented meanings

## Problem

A carrier's copy of a terminal's report was treated like a report. The importer guessed that a row was a copy from the ledger: an entry with its time, and a
carrier that had delivered the container. A copy that matched no entry became a second event, and an outdated one accepted offers and proposed replaced values.
[Six rules](bugs/bug-import-late-copy-amends-the-terminals-report.md) each had a counterexample, because the ledger and the file are equal in the right and the wrong case.

## Design

A source has a kind. `resolver.Parties` splits a container's facts into recorded ones, copies and undeclared messages of other companies, and resolves each set alone.
The reconciler plans operations only for the first set, so no value of a copy can reach an entry.

| Question | Chosen | Rejected |
|---|---|---|
| What a copy may send | Nothing | The acceptance of an equal offer. The copy can be outdated, and four attempts at that rule failed. |
| Where a copy is kept apart | Before the resolver | A check before each operation. The resolver merges reports of one instant, so a copy's seal would reach the company's own move. |
| Whether a copy is bound to an entry | No, it is matched at each comparison | A binding. It would take the entry from the company's own row. |
| Who must declare | Whoever imports a message whose sender, operator, prefix or transfer shows another reporter | Everyone, which breaks every terminal's scripts. |
| The registrant as a sign of a carrier | No | A terminal registers the unknown containers that it then reports. |
| An undeclared copy that equals the ledger | Held | Skipping it. The carrier would learn of the declaration only from its first differing file. |
| Two kinds, or a flag for copies | `copy` and `own` | A flag. A carrier must record the messages of a depot that is no member, and they look like copies. |

Nothing shows the reporter of a CSV file, or of a message about a leased container with unmapped codes. Those count as the company's own until declared.

## Issue times

Local issue times were read in the offset of their event times. They are now only clock times. Two of them between 21:00 and 04:00 and within an hour are unordered,
since some zone repeats each of those hours. One beside a time with an offset can be 14 hours away. Holding every pair within an hour would stop
daytime changes that no clock change can misorder.

## Meanings

A list of English headers decided whether a file without a move was a registration. It is deleted: only `--mode register` registers.
`FTX+DAR` asserts a damage only in free text without `OK`. A main carriage with an unknown mode is no vessel, and a carriage by sea before or after it is no outside party.
A grade alone in the free text of `FTX+DAR` still reads `Damage: FG`, because nothing tells it from the description of a damage.

## Wrong guesses

- **Both files called `copy.go`, 512 lines, can go.** Only the recognition of carriers' copies and the guessed zones could, about 110 lines. The rest holds a CSV row that is an edited
  version of an earlier one, which no declaration replaces while files without ids are accepted. It is now in `edited_row.go` and `repetition.go`. The kinds and the comparison add 230 lines.
- **Any entry of another company with the row's time holds an undeclared row.** That held a terminal's load that the former holder had recorded as a movement.
- **The uncertainty of a night's clock time belongs in `IssueTime.Compare`.** Its callers take 0 for one message or for a reissue, so that would have removed holds.
