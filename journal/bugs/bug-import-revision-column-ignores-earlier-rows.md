# A revision column ignored the earlier rows

Found by an independent model that tested the importer. Revision 1, imported with the flag, replaced revision 2, imported without it.

**Cause.** The flag did not reach the stored facts, and a fact without a revision ranked below all others.

**Fix.** The column applies to the source's earlier and later rows. A row without a revision that follows rows with one is unordered with the highest.

**Tests.** `TestUnknownKeysAndOrdersDecideNothing`.
