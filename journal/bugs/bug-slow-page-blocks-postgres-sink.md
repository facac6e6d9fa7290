# A slow page blocked the PostgreSQL sink

**Found by** an independent model that tested the fixes of feeds and sinks.

**Symptom.** A page that took over 30 s to send was never copied.

**Cause.** The response timeout was fixed. Only results renewed it, and they arrive at the end of a batch.

**Fix.** The timeout doubles each time that it expires in a write, and a commit sets it to three times the longest round trip, at least 30 s.
It now covers the clearing of tables too. Cost: the first slow page is sent more than once, and after one a dead connection is noticed later.

**Tests.** `TestSinkCopiesAPageThatTakesLongerThanItsTimeout`, with a slow trigger.
