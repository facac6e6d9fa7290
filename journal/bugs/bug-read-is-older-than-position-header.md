# A read could be older than its position

**Found by:** an independent model that followed up known leads.

**Symptom:** A watch after a response's `nerova-position` could miss a write.

**Cause:** The header was the node's progress after the read.

**Fix:** If the scope advanced during a read of state, the node repeats the read on a view and reports the view's position. Each
page of a list reports its view's position. A shared view needs a marker that ends exactly at its slot, and is captured again if a
marker covers later slots too. The cost is a second read under load, and for shared state the wait for a marker. Reads over
`Multiplex` have no header, and are unchanged. Taking the position before the read was rejected, because reads could then go
backwards.

**Test:** `TestPositionHeader`.
