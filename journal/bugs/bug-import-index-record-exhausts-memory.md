# A forged index page cost every import 1.7 GB

Found by an independent model that tested bad input. A write token stored pages of 340,000 empty entries under `import-index/`.

**Cause.** An import decoded all pages before it reserved memory, and then reserved four times their encoded size.

**Fix.** The decoder stops at a page's 17th entry. Each page is charged before the next is read, with at least the size of its entries. Stored sources and
records of old formats had the same fault, and are charged by their objects and elements.

An index within the memory limit still took quadratic time to resolve: 6.5 s for 8,000 facts, and over 40 s for 48,000. A container with over 10,000
facts therefore takes no further file, and an index has at most 750 pages. A cancelled import stops between containers, but not within one.

**Tests.** `TestIndexPageRefusesFurtherEntriesWithoutDecodingThem` and `TestImportBoundsAStoredIndex`.
