# An id column with a new source repeated a move

Found by an independent model that tested the importer. A held, edited row was imported again with `--identity column:` and `--source`, and became a second move.

**Cause.** The identity reached only the facts of the same source, and a key disabled the checks for copies also against rows without one.

**Fix.** A row with the id of another source's row is held, and the checks for copies apply unless both rows have keys from one source. A row without the flag inherits the id column of its source's earlier rows. Joining across sources was rejected, since two senders' ids can collide.

**Cost.** An unsent row with a key reads the stored cells of the container's rows of its type from other sources, once for each import.

**Tests.** `TestUnknownKeysAndOrdersDecideNothing`.
