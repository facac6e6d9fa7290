# Admission under overload

## Problem

A node took writes until 32 MiB were unanswered, and the SDK queued 64 MiB more. After an overload, that backlog had
to commit before any new write could.

## Decision

A node refuses new writes of a scope while that scope makes progress, its oldest call is over 400 ms old, and its
backlog is above a floor. The SDK takes no new operation of a scope while a refused one waits for its retry, so the
overload reaches the caller.

- A limit of "one second of the measured rate" was rejected on paper: during an outage the rate is zero, and writes that
  0.1.0 held as pending would be refused.
- The floor of the shared scope counts the company's outbox, so that four followers do not each add their own.
