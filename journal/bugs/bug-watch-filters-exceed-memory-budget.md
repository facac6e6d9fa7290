# Long watch filters filled 3 GB of the page cache

Found by an independent model that tested bad input. 100 watches with an `action` filter of 60 KB took a node from 50 MiB to over 2,900 MiB.

**Cause.** Each key of the page cache had its own copy of the filters, and the cache charged nothing for it.

**Fix.** The key has a digest of the filters, so the charge for each page covers it. A watch also keeps its request and parses the filters for each
page, so each filter is limited to 1,024 bytes.

**Test.** `TestWatchRefusesFilterOverItsLimit`.
