# First use

## Method

A model that had not read the source did the twelve tasks of the freight guide from `docs/` and `--help`, on a 9 x 3
sandbox, with the command line and `curl`. From a module of its own it ran the Go snippets of the guide and of the API
page. It then tried typing mistakes, 36 container number vectors, generated variants of each kind of input file, and the
console in Chromium. The documented commands all worked, and so did the vectors. The faults were beside the documented path.

## Findings, worst first

| Finding | Cause | Fix |
|---|---|---|
| A handoff file without `event_time`, saved again, would move a returned container a second time. Of 72 variants, 13 that only respelled a cell or added a column passed the dry run as new moves. | Private cells were part of the row's identity. | They no longer are. Now none of the 72 is a new move. |
| `handoff --request-id X --deadline 10m`, run again, said "refused, nothing was written" about a handoff that had committed. The guide recommends both flags in one paragraph. | The duration became another deadline, so the id had other contents. | On that conflict, the command takes the times from the first request's entry and sends again. |
| `client.Handoff(nil)` hung for 30 s and ended as pending, because each retry closed the client's stream. | vtprotobuf's `SizeVT` counts 3 bytes for a nil oneof message, and the encoder writes 2. | The codec uses the written length. |
| A REST `put` without `value` committed an empty value. | Proto3 bytes have no presence. | The JSON reader requires it. |
| `--to Port1` left a rejected entry on the shared chain, although `import` accepted it. `list --holder prot1` printed an empty list. | Names were compared as typed. | The API lowers the case, and an empty list for a non-member is an error. |
| `record get` added a newline to a binary value, unless given `--raw`. | | Only text gets one. |
| `export -o ledger.xlsx` wrote JSON Lines. | | Refused, with the formats. |
| `?time=...+02:00` failed with Go's layout string. REST refused times that the command line took. | A query decodes `+` as a space. | One time parser for both. |
| `receipt verify` called a good receipt "NOT valid" when `--genesis` named the wrong file. | | It says that nothing was checked. |
| A header in another case made every skipped row "changed". | Cells were compared by header. | They are compared by value. |
| Imported events were missing from the DCSA feed, and a `receiver` column gave no hint. | `load` is private unless mapped. | The import's plan names the flag for each. |
| The console cut the weave labels at six digits, and did not say who declined an offer. | | Shorter labels; the timeline names the sender. |
| `2d` was no duration, `nerova version` no command, and several errors did not name the arguments, subcommands, line or timeout. | | Each does now. |

Reading the source afterwards showed that genesis and member files refused a byte order mark, and that a member file's
second object was ignored. Both are fixed.

### A row that may or may not be new

With no event time, nothing tells last month's row with a respelled date from this month's with another date.

| Option | Failure |
|---|---|
| Run it | Moves a container twice. |
| Skip it | Drops a real move with exit code 0. |
| Normalise numbers and dates in private cells | A status column that changes between exports still moves twice. |
| **Reject it as `ambiguous_row`** | A recurring move needs an `event_time` or `--batch`. |

### Repeating a relative deadline

Counting the duration from the id's timestamp works only for UUIDv7 ids. Returning the first outcome on any conflict would
hide an id that was reused for another handoff. Restoring only the times and sending again leaves that check to the node.

## Timings

On a shared 32-core machine with a load average of 35 to 80, so the figures show proportions only. One run each:

| Operation | Time |
|---|---|
| One write or read: command line, `curl`, SDK | 30 to 80 ms, 10 to 40 ms, 1 to 30 ms |
| 10,000 registrations in one request: command line, `curl`, SDK | 0.29 s, 0.22 s, 0.21 s |
| Import of 50,000 rows: dry run, run, again | 3.2 s, 3.4 s, 1.5 s |
| Import of 5,000 handoffs | 0.7 s |
| `container list`, 45,000 containers | 1.0 s |
| `watch`, 100,000 entries | 1.6 s |
| `audit`, 165,000 transactions | 1.6 s |
| `record list`, 110,000 records | 4.7 s |

Two slow ones were changed. Old and new binaries ran alternately on the same data:

| Change | Before | After |
|---|---|---|
| Receipt of a 10,002-entry history: proofs share their subtree hashes | 1.90, 1.96, 2.04 s | 0.45, 0.43, 0.61 s |
| Export of 214,475 transactions: the next page is fetched during the write | 5.0, 4.7, 5.7 s | 2.8, 3.8, 2.8 s |

`record list` is still the slowest for each item. It reads values from the chain in key order, not in chain order; that
was not profiled.

## Left as it is

- TOML with bare carriage returns and JSON with comments or trailing commas are refused, as their specifications require.
- A totals or units row in a CSV file fails as one invalid row, so the exit code is 1.
- `import --as-marked` registers a label that has a digit, such as `Total 2`; the dry run shows it.
- Over the API, a container's `expected_version` of 0 means no condition, while a record's means that it is absent.
- `token list` prints an invalid level as it is typed.

## Second pass

Another model ran the guide on a 4 x 3 sandbox, then odd keys, values and times, the size limits of requests, and
generated variants of the CSV, JSON and TOML files. It read the source of the input paths meanwhile, and checked the
console from its source only. The guide worked as written. Each fix has a regression test.

| Finding | Cause | Fix |
|---|---|---|
| Of two joined tables, the first vanished with exit code 0. With another column order, a private cell became a shared seal. | The widest header won, and what was above it counted as a title. | A second header with other columns refuses the file. |
| The rows between two stray quotes, such as ditto marks, vanished. | That is valid CSV for one cell. | The row is invalid if a line inside it looks like a row. |
| An invalid request ended as pending, seen once. In an automatic batch, the valid transactions would too. | A change of node, such as the SDK's move to the leader, resends the calls in flight, which then count as possibly written. | A refusal with `invalid_transactions` is final. Draining the old connection would not cover a failover. |
| Another company's remark `a;=1+1` in a CSV export starts a formula for a reader that splits at semicolons. | Only the start of a cell was escaped. | Also after a semicolon, tab or line break. Gnumeric 1.12, splitting at commas, evaluated none of seven such remarks. |
| A truncated page token, or one of another list, skipped items. | Any bytes were a cursor. | A checksum. |
| An unpaired surrogate in a key became U+FFFD. | `encoding/json` replaces it. | Refused. |
| `import --as-marked` took a `Total` row for a container. | | A marking in a file needs a digit. |
| `--request-id ""` and a container's `--expected-version 0` were ignored. | | Refused. |
| `%2F` in a container number gave 404, URL-safe base64 was refused, and `/v1/status` ignored its query. | | As the API page says. |
| `container show` labelled the latest entry, such as a hold, "since". | | "last entry". |
