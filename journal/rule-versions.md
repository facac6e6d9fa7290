# Rule versions

## Problem

Every node replays the shared chain, and an entry holds its outcome down to the text of a rejection. Any fix to a
shared rule would therefore make a new node disagree with the certificates of release 0.1.0.

## Decision

The configuration's `version` field is the rule version, so it changes only at an epoch and contracts already see it.
All new fields are omitted when empty, which keeps version 1's JSON, and so every consortium ID, unchanged. An
unfinished version carries a `draft` number that `ParseConfig` compares with the executable's, and a consortium starts
it only when `NEROVA_DRAFT_RULES=1` is set. That variable exists only while there is a draft.

## How version 1 can approve version 2

The upgrade is proposed under the old rules, whose outcomes are fixed for every possible payload.

| Option | Result |
|---|---|
| Accept a new payload format in version 1 epochs | Unsafe. A member that sends such a payload while the others still run 0.1.0 gets `malformed` on the chain, and a new node would commit it on replay. One company could stop every later join and audit. |
| A first change that sets a marker, then a second with the new fields | Safe, but needs two rounds of approvals, and has an epoch that is neither version. |
| Version 2 without keys, which members publish afterwards | Safe, but custody would need rules for members that cannot read details. |
| The new fields inside a version 1 change that has no effect | Chosen. They are the signing key of an update that the next update overwrites. Outcomes differ from 0.1.0 only at the n - f-th approval. |

## Names and ids

Giving a new id to a different company under an old name would have left batch numbers, agreements, holds and evidence,
which are keyed by name, to be inherited. A name is instead bound to its id for good, and governance refuses a former
name unless the change carries the former id.

## The next version

A review before the freeze found the same trap in version 2: a proposal of version 3 was rejected with a text that named
this release's latest version. Such a proposal is now checked under the current rules and awaits readiness, which only a
later release signs. A node that lacks the version stops when it starts.

## Check on running processes

Four companies of three nodes ran release 0.1.0 at 2,000 writes a second. Each was killed and restarted on the new
release in turn, and three then approved version 2. The load generator read back 95,468 entries with no violation, and
the longest pause of handoffs was 1.7 s (one run, on a busy machine). The generator of 0.1.0 reports differences from the
upgrade on, presumably because it looks for seals at a company that can no longer read them.

## The draft of version 3

Version 3 collects the fixes that change an outcome. A release that ships a draft can meet a later one that has frozen the same
version with other outcomes. A node therefore neither declares itself ready for a draft nor starts one unless `NEROVA_DRAFT_RULES=1` is
in its own environment. Without that, it stops as for an unknown version, and continues correctly once it is upgraded. A consortium on
version 1 takes two upgrades, because only the change to version 2 can be expressed under version 1.

Version 3 is frozen, and is the default. The variable was removed with the draft, as after version 2, and
the next draft needs it again. Data of the draft do not open.

## Version 5

Version 5 holds the fixes that change an outcome of version 4. It has no draft, because it is released together with all its fixes.
Release 0.4.0 already checks its proposal under the current rules, so both releases give the same outcomes until it starts.
