# After a feed, every Python read needed the archive

**Found by:** an independent model that tested the fixes of the clients.

**Symptom:** Once a feed had returned an archived shared entry, an archive outage failed all reads of that client.

**Cause:** The client read that entry again, only to learn a private position that covers it.

**Fix:** It asks for the empty page at the end of the shared chain, with the entry as the minimum position.

**Test:** `test_read_after_a_shared_feed_entry_needs_no_archived_entry`.
