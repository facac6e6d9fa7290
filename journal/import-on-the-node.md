# Comparing a file with the ledger

## Problem

0.1.0 skipped a row whenever its private record said that it had once committed. A second voyage, a corrected seal and a
declined offer therefore all ended with exit code 0. Its dry run had its own copy of custody's rules, which rule version 2
made wrong. Terminals also wanted to send EDIFACT, over REST.

## Where the import runs

| Option | Assessment, on paper |
|---|---|
| In the client, with `GetHistory` for each container | 10,000 calls against a limit of 64 at once. Predictions still need a copy of the rules, and REST needs a second driver. |
| On the node, from the file only | A request has 16 MiB, and the command has always taken 512 MiB. |
| **On the node, from a file or from parsed rows** | The command parses, and sends parts that keep each container together. |

On the node, `custody.DryRun` runs the real contract on buffered state, so the importer states no custody rule. A round plans
one step for every container, and sends three requests: the records of intent, the moves, and the records of the results.
A dated row is looked up in the projection, so a move that another interface sent is found too. The keys of 0.1.0's records
are unchanged. A sandbox that 0.1.0 had imported into was upgraded, and the same files moved nothing.

## Decisions

- An open offer, request or correction is `WAITING` and fails the command. A script that saw exit code 0 would discard the
  file before the other company declined.
- A second voyage in a `container,to` file has the same bytes as a repeated import. Neither guess is safe, so the row is
  rejected until it has a time or a batch name. A date without a time of day has the same fault within its day.
- Correcting whatever differs would let last month's file undo an agreed correction. A value that the entry has had before
  is `superseded`. A seal that only lacks its leading zeros is not corrected either.
- A registration takes n - f companies to undo, so a file that may list moves is never taken for one. Requiring a flag for
  every registration was simpler, but broke the documented fleet file.
- Sharing `load` by default would publish a column that the same command kept private before. The file is refused until the
  user decides. Synonyms of headers apply only where 0.1.0 refused the command.

## EDIFACT

The codes were checked against copies of the UN directory's lists for data elements 1001, 1225, 2379 and 8169, and against
messages in public repositories. The text of ISO 9735 and the SMDG guides was not at hand. Senders also use 98 and 270, or
119 and 122, for discharge and load. Several send `CNT+16:1` for any number of containers, so `CNT` may always be 1; `UNT`
detects a lost segment anyway.

A move is identified by container, type and time. The place is left out, since a container cannot be in two places in one
minute, and a change that corrects the place must find its original.

The first idea for a cancellation with no original was to succeed and leave a tombstone. A cancellation with a mistyped time
would then exit with 0 and cancel nothing. It now waits, as does a change. A test imports four sets of three messages in every
order, as separate files and as one, and requires the same events each time.

Waiting reports run in the next import of their container, or under `--waiting`. A background task on the leader would have no
credential, so it could outlive a revoked token or exceed its scope.

One fault that only the tests showed: a discharge that was cancelled and sent again with another seal left the proposed
reversal open, so the carrier could still have undone a real move. The import now withdraws that proposal first.

## Measurements

`BenchmarkImportVesselCall` times the whole command on an idle 9 x 5 sandbox on one 32-core machine, with an empty ledger and
the sandbox's quota of 100,000. Of 12 figures each, six are single imports and six are means of three. The worst came from a run
in which the host withheld processor time.

| 10,000 rows | Median | Range |
|---|---|---|
| Registrations from CSV | 0.57 s | 0.48 to 1.44 s |
| Discharges from COARRI, with seals, vessel and bookings | 0.93 s | 0.74 to 1.77 s |
| The same COARRI again | 0.94 s | 0.71 to 1.79 s |

0.1.0 registered 50,000 rows in 1.6 s, in a run that was not alternated with these. So a row probably costs more now: it reads its
history, and plans under the node's limit on read threads. A repeated file is no faster, although it writes nothing.

Of 132 generated variants of a gate file, a COARRI and a yard list, none was misread. They showed that a `Move` column was not
recognised if most of its values were bad, or if the file had no rows. One valid value is now enough, and a file without rows succeeds.
