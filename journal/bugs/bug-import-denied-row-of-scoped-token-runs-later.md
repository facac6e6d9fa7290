# A scoped token's denied row ran with a later one

Found by an independent model that tested the importer. A token without `handoff` changed a load's operator. A later change by the full token handed the container to that operator.

**Cause.** Only the scopes of a move's first and last facts were checked.

**Fix.** The resolver records which limited fact has provided each value and the receiver, also across senders. An operation needs the scope of each provider of what it sends.

**Tests.** `TestLoadsLeaveTheRightHolderOrAHold`.
