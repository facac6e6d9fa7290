# The Python client

## Problem

A terminal's integration code is often Python, and it had only `curl`. Nobody had tested the claim that the documents are
enough to write a receipt verifier.

## Transport and types

REST was chosen over gRPC without measuring both. gRPC would add two binary dependencies whose versions conflict with
other packages', and its messages would give a record's value as bytes. A Protobuf plugin of 150 lines writes plain
dataclasses instead, so a new field reaches Python with `go generate`.

- A REST watch has no cursor, so one that started at `now` could not be resumed before its first entry without a gap.
  `ListEntries` now resolves `now` to a position.
- A refusal after an attempt with an unknown outcome is still reported as pending. The test revokes the token while its
  request waits for a quorum.
- The batcher finds an invalid transaction by halving the batch, because an error in parsing JSON lists no index.
- One record of 3,000 nested lists, or with a huge exponent, first made its whole page unparsable, which would have stopped
  a feed for good. Such a value now comes back as bytes.

## What the documents lacked

The verifier was written from `proofs.md`, `entry-format.md` and `confidential-details.md`, without reading the Go package
`receipt` or custody's decoders. All 18 actions in the test's history, both payload formats, the decryption and the
completeness proof worked at the first run. These points needed a guess, and are now documented:

| Missing | Found by |
|---|---|
| The fields that give the keys, n and f; the encodings in a checkpoint; the salts' lengths | Looking at the stored receipts |
| Which fields are required, and that an empty proof is `null` | Comparing verdicts with `nerova receipt verify`. The first version accepted a missing `page_index`. |
| Recovery keys can sign a checkpoint | A live recovery. The first guess allowed them only in `epochs`, and refused a valid receipt that was made before the new epoch's first slot. |
| Positions after a recovery | `ledger.GetSharedPosition` |
| What "valid fields" of details are | The limits in `custody.md`, and the form of a UN/LOCODE |
| The payload of `records`, which a private receipt discloses | Its encoder, the only description |

## OpenAPI

The file is converted from the gateway's OpenAPI 2.0 with `kin-openapi`, which the tests already used. The conversion, and a
test of real responses against the result, found two faults in the old file. Every route referred to an `Error` schema that
did not exist, and the enums lacked the zero value that nodes send in `details_access`.
