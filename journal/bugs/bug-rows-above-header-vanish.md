# Rows above the header vanished

Found by an independent model that tested the freight tasks. After a file was sorted with its header, the rows above it had no
result, and the exit code was 0.

**Cause.** Everything above the header was taken for a title.

**Fix.** A record there that has a container number, or a code in the container column, is `INVALID`. We did not import it,
because it may belong to a table with other columns.

**Test.** `TestRowAboveTheHeaderIsInvalid`.
