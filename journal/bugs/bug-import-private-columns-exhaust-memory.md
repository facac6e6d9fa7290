# Repeated private columns exhausted a node

Found by an independent model that tested access and limits. One dry run took a node past 4.5 GiB.

**Cause.** Each option listed every column with its name.

**Fix.** The names are a set, and a file has at most 16,384 columns.

**Test.** `TestRepeatedPrivateColumnOptionAllocatesLittle`.
