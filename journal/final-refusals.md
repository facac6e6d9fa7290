# Refusals that pass through the log

## The problem

A node refuses some requests because of the state, for example after the removal of a reader. Another node may have admitted an earlier
attempt, so after a lost response the client could not trust the refusal, and a whole automatic batch ended as pending. A request that
was pending in an outage and then proved invalid became unknown, and its reason was lost.

## Options

| Option | Verdict |
|---|---|
| Log every refusal | Rejected. Invalid input would use the log, and a request could no longer be repeated under its id once its reader has joined. |
| Log a rejection for each transaction, and run the others | Rejected. It changes what a refused request means to existing programs, and a request's entries would no longer be consecutive. |
| Log a refusal only for a pending request, or if the client sets `final_refusal` | Chosen. The clients set it after a refusal that follows an unknown outcome, and then divide the batch as before. |

The first plan stored a refusal as a row among the request ids. But a rebuild of those rows proves their completeness from the chains, where
a refusal has no entry. Refusals are therefore part of the metadata, and expire by the same buckets. A full table drops the new refusal,
whose request stays pending or unknown. Dropping the oldest would let a late copy run after the client has sent its transactions under other ids.
Apply rules 6 replace that table by [permanent rows](bugs/bug-final-refusal-expires.md), and give the refusal of a deferred request
[a shared entry](bugs/bug-restore-runs-finally-refused-request.md).

A request whose reads keep failing is not invalid. Its refusal only keeps the reason, and the request may be repeated under its id.

A denial takes the same path, because the nodes' tokens files can differ. It returns no outcome of an earlier attempt, which may be outside the
token's scope. It needs a UUIDv7, or a limited token could discard another credential's pending request by guessing its id.

## Ids after a wrong clock

After the clocks were ahead for many windows, the company has forgotten ids with today's date, and must refuse that date. Dating all ids by the
company's monotonic age would need a round trip before a client's first write. Instead, the refusal names the earliest usable date. A client
replaces an id that it made itself, unless an attempt may have run. An id that the caller supplies is still refused, with that date in the message.
