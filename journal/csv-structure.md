# The structure of a CSV file, and typed shared values

## Problem

A second table in a CSV file is read under the first header, so its booking or rate can land in the shared seal column. Release 0.3.0
searched for such a header with 296 lines that compared each row with its neighbours. It still had four tests that were expected to fail, two
for leaks and two for good rows that it refused. The cause is that `TBA,Booking` (a header) and `illegible,broken` (a move) have the same form.

## Options

| Option | Result |
|---|---|
| Patch the search again | No rule separates rows of the same form. |
| Fail every row below a doubtful one | Imports half a file, and still needs the search to say which row is doubtful. |
| **Judge each row alone, and refuse the file at any unrecognized row above data** | The search is deleted. A group line or a move without a container now costs one edit or one `--ignore-rows`. |

A table without any header defeats every rule about structure. So only declared columns are shared, and each value must parse as its type.
Free text has no type, and needs a pattern. A private value that fits, such as the booking `BK77001` under `seal`, remains undetectable.
A property test joins 3,000 files from tables with shuffled columns and true, false or missing headers; no marker reaches a shared field.

## Locations

The list of UN/LOCODEs changes twice a year, so only the country is checked. `x/text/language` also takes some withdrawn or reserved codes for
countries; we exclude those, and a test counts the 249 that remain.

We first wanted to cut any long code to five characters, as `VNSGNAB` needs. That turns `BREMEN` into a place in Brazil. A code is now cut only if
the related location repeats its suffix. Every other one is `INVALID` until `--location-code` names the place. The API still checks only a location's shape.

## Wrong guesses

An independent model found these in the first version:

- Any label that starts with `Total` counted as a total, so the header `Total charges,2026` was skipped. Between data, a total now has only plain words and a number.
- The refusal offered `--ignore-rows` even for a row that names the container column. Such a row can no longer be skipped.
- The default seal pattern accepted `1250.50` and dates.
- `Genoa` has a valid country (Georgia). A capitalised word is now a name. `GENOA` in capitals still passes.
- The slot `10:00-12:00` was read as a UTC offset.
