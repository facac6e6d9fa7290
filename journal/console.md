# The console's states and refreshes

## Problem

The first console derived what it showed from the order of entries, and read a container only once. With two holds,
"released" stood above the wrong one, an expired offer looked open, and an open container kept its old holder. It also
replaced every DAG node each second, so under load the focus fell back and Tab never left the drawing.

## Decisions

**The console computes no state.** Each history item shows the `custody_status` that the node's projection returns, which
the DCSA feed and receipts use too.

**It reads all shown entries again** when the container changes, and every 15 s otherwise. Prepending only the new entries
was considered and dropped: a new entry can change the state of any older one, and an expiry changes one with no entry at
all. A watch was dropped too, because it would send a phone every company's 4,000 handoffs a second.

**Lists start from their first page on each refresh.** A page token expires after 2 minutes, which a person easily exceeds
before pressing "Show more".

**Unchanged elements stay in the document.** Comparing each new child's markup with the old ones takes 25 lines, and keeps
the focus and the text selection. A framework would have needed a build step or a vendored copy.

## A wrong first attempt

The start page first had a list of all containers in the company's custody. That filter has no index, and a page examines
up to 200,000 containers. Customs, which holds none, would have scanned up to 20 million rows every 5 s for each open tab.
The list was removed, and a refresh now asks for one page for each 10 rows. The remaining lists use indexes, apart from
the holds of a consortium that still has rows of rule version 1.
