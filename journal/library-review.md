# Library review

The code was read against the source and specifications of what it relies on, by a model that had written none of it.
The question was where a library's default gives a wrong result, a loss or a leak. Each fix has a regression test that
fails without it. Nothing was timed.

## What was read

| Subject | Read |
|---|---|
| DCSA Track & Trace 2.2.0 | The OpenAPI file: `GET /v2/events`, its headers, `equipmentEvent` and `error`. The 2.2 subscriber, publisher and actions of DCSA's Conformance-Gateway. |
| minio-go 7.4.1 | Credential providers, retries, single-request upload, range reads, error mapping, region lookup, transport. |
| etcd raft 3.7.0 | `doc.go` on membership; campaigns, configuration changes, appends, snapshots, and the unstable and applying parts of the log. |
| Pebble 2.1.7 | Opening, reading and creating a manifest, the record reader. Ingestion, checkpoints and iterators only on our side. |
| grpc-go 1.85, grpc-gateway 2.34 | Tap handles and TLS defaults; routing, unescaping, header and query parsing. |
| crypto/tls | Client certificate checks in a TLS 1.3 server, with and without resumption. |
| C2SP | `signed-note.md` and `tlog-checkpoint.md`. |
| curve25519-voi, klauspost/compress | Verification options and the expanded-key path; `zstd.DecodeAll` and `s2.Decode`. |

## Pebble's manifest

Pebble takes any invalid manifest record for the end of the file, opens what precedes it with no error, and deletes the
tables that it no longer knows. The existing test accepted that, since an earlier flush is still a consistent state, and
a running company does repair such a node. A restore has no peer to repair it.

One bit was flipped at every fifth byte of a small manifest, and `nerova backup restore` was run each time:

| Source | Restored with no error, before | After |
|---|---|---|
| A surviving node's storage | 43 of 51 | 9 of 51, all in the last record |
| A backup | 3 of 43 | 0 of 43 |

The three were first taken for harmless, because they lie in a record that lists no table. A comparison with
`backup.json`, added for a missing state directory, showed that they lost entries. Each `Open` starts a manifest whose
first record has the tables and whose second has the sequence number. Without the second, rows are hidden, and would
reappear among later ones: a wrong state, not merely an old one.

| Option | Verdict |
|---|---|
| Refuse any invalid record | A power loss can leave an incomplete last one. |
| Refuse tables without metadata | Passed the test, but compaction sets sequence numbers to zero, so old metadata could stay visible beside hidden rows. |
| Pebble's `record.Reader` | It cannot continue after an invalid chunk. |
| **Check the chunks before `Open`** | Damage is a valid record after an invalid one, a later manifest with under two records, or tables without a marker. The last record came later (`safety-review.md`). |

## DCSA

| Finding | Fix |
|---|---|
| An offer with `GTOT` and an acceptance with `GTIN` became one event. The gate-out vanished, and the gate-in could get its time. | They are two events. A cursor can point between them. |
| A correction of only the time or location gave no event, and was not counted as omitted. | It takes the other fields from the handoff and its earlier corrections. |
| The filters on shipment and transport codes default to all their values. Sending that default gave an empty list. | Only a part of the list excludes equipment events. An empty value is refused. |
| DCSA's own client pages by `Next-Page-Cursor`, which the specification lacks, and would have stopped after one page. | Both headers are sent. |
| 401, 404 and 429 had neither the error schema nor `API-Version`. | Every error under `/v2/` has both. |

## S3

The defaults cannot contact a metadata address. We construct one provider, the environment's or the file's, and never the
library's chain or IAM provider; the region lookup goes to the configured endpoint, and redirects are not followed. A
credentials file can name AWS SSO or a `credential_process`, which is the operator's choice. This was read, not tried.

| Finding | Fix |
|---|---|
| A malformed line of the credentials file is quoted in the error, secret included. The file is read for each request, so that reached logs and clients. | A fixed text. |
| A 200 response to a range request is accepted, so a proxy that ignores `Range` made good segments look damaged. | `Content-Range` is checked. |
| A 404 to `HEAD` is always `NoSuchKey`, so a missing bucket looked like an empty archive. | A `GET` confirms it. |

## REST, TLS and files

| Finding | Fix |
|---|---|
| grpc-gateway ignores the query of a `POST`. With `?request_id=`, each retry got a new id and ran again. | Refused. |
| It drops a header that is not ASCII, and we read only the first of two. `/v2/events` ignored the header. Either way a minimum position was lost. | Refused, and passed to the feed. |
| A node's connection inside its company outlived the retirement of its CA. | Connections are checked again when the CA file changes. |
| A client certificate outlived its expiry on an open connection. | Checked with each call and message. |
| A CA bundle could hold other PEM blocks. A proposal made from `authority.pem` would have put the CA's private key on the shared chain. `pem.Decode` also skips a malformed certificate. | Both are refused. |
| With `http_url = "http://..."`, `nerova audit` sent the token unencrypted. | The profile is refused. |
| `encoding/json` lets a repeated field, in any letter case, replace the one that a reviewer read in a member file, genesis file, proposal or receipt. | `internal/strictjson` refuses it, and replaces three copies of the decoder's set-up. |
| `humanize.ParseBytes` read `1,5GB` as 15 GB. | A comma is refused. |

## Files as people save them

Variants of two CSV files, a profile, a node configuration, a tokens file, a genesis file, a member file, a request and a
receipt were generated, 345 in all, each with one change such as another delimiter, line end or date spelling. None was
misread and none crashed. Two kinds of refusal did not name their cause: syntax errors in genesis and member files had no
line, and a no-break space in TOML was reported as `Â`. Both now do. A token file may start with a byte order mark.

## Found correct

- **Raft.** A storage response is stepped before the sync, but the library uses it only to drop its copy of the entries;
  votes and acknowledgements wait for the sync. `ApplyConfChange` panics on an invalid change, and gets only the next
  version of a membership: a jump restarts the engine. Timers, read indexes and snapshot transfer are the host's.
- **TLS resumption.** Nodes disable it among themselves. Client listeners check the CA in `VerifyConnection`, which runs on
  resumption too. A test now holds that.
- **Ed25519.** The library's default accepts signatures that `crypto/ed25519` refuses; we select the standard library's
  rules. A test now holds that, since batch verification would silently change it.
- **Compression.** No compressed byte comes from another company. Both decoders get a stated length and a capped buffer.
- **Record keys in URLs.** 22 keys with `%`, `/`, `:` and `..` round-tripped in each of their escapings.

## Not fixed

- The certificate of a removed node stays valid until it expires or the CA is rotated. That node also holds the company's
  secret and signing key.
- The feed cannot retract a corrected or reversed event, sorts only by ascending creation time, and has no subscriptions.
- A receipt with a signature of an unknown key is refused, although C2SP says to ignore one. That is deliberate: no
  byte of a receipt can change.
- An upload has no checksum header, which a bucket with Object Lock may require, and no `If-None-Match`. It is read back
  and verified before the local file is deleted.
- grpc-gateway splits a path at `%2F`, so a container number with slashes gives 404 in a URL.
