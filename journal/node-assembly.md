# Reducing `node` to assembly, and protocol 5

## Problem

The struct `node` had 177 methods in 49 files, and any of them could reach all 32 fields. Fourteen services between nodes each encoded their own request, in raw
integers, JSON or `codec`. None could return an error, so a closed stream meant a crash, a timeout, "no" or "an earlier release", depending on the service.

## Options

| Option | Result |
|---|---|
| Move the files, and let each new type embed the node, as `skipper` and `stateMachine` did | No state becomes private, and no part can be tested alone. |
| gRPC between nodes | It needs a second handshake or an adapter for the transport's streams, which carry the checks of identity, revocation and injected faults, and generated code for 11 small messages. |
| **A generic call in JSON on the existing streams, and one type for each job** | A service is one line, with its types, timeout and size limit. No such call is on the path of a write, so JSON costs nothing that matters. |

Bulk transfers (catch-up, join, pages of lists) keep their own streams.

## What the error reply removed

Readiness had five services, two of which answered only to object, because a release without them closed the stream. With one protocol version, silence is a failure, and one query
replaces three. The two services of the bootstrap became one, whose error names the flag on which two founders disagree.

A response is dropped if the handler's context has ended. Otherwise a timeout inside a handler would arrive as `false`, or as an empty list.

## Events

The service now signals a change of the keyring separately from each applied entry. Contacts, former members, the relay and the memory limit wait for that, and a skip waits for the
replica's progress instead of polling every 2 ms. A drain waits for a change of the mesh's connections.

The first version of `Contacts.Run` waited only for the keyring. A leader leaves a new epoch to its agent, so one that lost the leadership at that moment kept the old members for good.
The loop now also wakes each second, which the contacts file needs anyway.

The loops that read the agent's status (idle slots, freezes, rollback reports, lag) still poll, because the agent signals no change.

## Protocol 5

We rehearsed the upgrade with the program of 0.5.0: four voters of three nodes, with both local engines, and one participant, under ten writers. First one node was upgraded alone, and then one company
after another, 9 s apart, one of them after SIGKILL. Both releases named the versions in their logs and status, and handoffs waited while each had two voters.
All 1,358 acknowledged requests and all 27 pending ones were committed afterwards, and the audits of all five companies passed.

The history's second `mark` file looked like code for 0.4.0. It also replaces a damaged first one, which a repair test needs, so it stays.
