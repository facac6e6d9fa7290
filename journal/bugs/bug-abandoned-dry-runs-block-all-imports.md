# Three abandoned dry runs blocked all imports for minutes

Found by an independent model that tested bad input. With `ignore_rows=\pL{990}!`, each line of 250,000 letters took 7 s, and the dry runs kept the
imports' memory after their clients had gone.

**Cause.** A match costs the pattern's elements times the text's bytes, and nothing could stop it.

**Fix.** A match reads its text through a reader that ends with the call, and a node gives a file 15 s. A limit on elements times bytes was rejected: it
would refuse `remark=.{0,500}`, whose matches are fast. The same tester saw other products of two sizes. Patterns now have limits on their bytes and
their wide ranges, a short row no longer costs a step for each column, and the header of a shared column has at most 256 bytes.

**Tests.** `TestParseStopsWithItsContext`, `TestOptionsThatAreCostlyForEachByteAreRefused` and `TestFileAllocatesInProportionToItsSize`.
