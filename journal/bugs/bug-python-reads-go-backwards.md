# Python reads went backwards after a failover

**Found by:** an independent model that tested the clients.

**Symptom:** A deleted record came back, and a record from the feed was not found.

**Cause:** A REST error had no `nerova-position`, and the feed did not record its entries' positions.

**Fix:** Errors of reads carry the header, and the client records it and each entry of a feed. The first read after a shared entry
costs one more request, which finds a private position that covers it.

**Test:** `test_lagging_node_serves_no_read_after_a_missing_record_or_a_feed_entry`, `TestPositionHeader`.
