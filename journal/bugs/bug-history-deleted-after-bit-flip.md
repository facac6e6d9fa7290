# One flipped bit deleted the entries from before a snapshot

**Found by.** An independent model that reviewed the code.

**Symptom.** Each node of a joined company had one flipped bit in `history/`, and deleted that directory. The founder had left, so
the entries were gone.

**Cause.** The only repair was to delete everything and fetch it again, and only other companies were sources.

**Fix.** The history is now repaired like the other chains: block by block from the company's nodes or the archive, and last from
other companies' entries. The company's own nodes also serve the backfill, and the background check covers the directory. The mark
has a second copy with a checksum. If both copies are lost, the directory is renamed, and stays until its replacement is verified.
The catch-up protocol gains two request kinds, which earlier nodes refuse with an error. Fetching proved ranges from peers was not
enough, because a proof can need a damaged block on every node.

**Test.** `TestHistoryIsRepairedBlockByBlockWithoutOtherCompanies`, `TestHistoryOfASoleNodeIsRepairedFromOtherCompanies`,
`TestHistoryWithoutAMarkRepairsOtherNodesAndStaysUntilItIsReplaced`.
