# Fresh ids are refused after weeks of fast clocks (open)

**Found by** an independent model that read the core.

**Symptom.** The clocks of a company's leaders and of its clients are ahead by more than `request_id_window`, for over 16
windows, which is 16 days by default. After their correction, UUIDv7 ids are refused as expired, for up to the offset minus
one window. Other ids, and requests without an id, still work.

**Cause.** The trusted time follows the leaders' clocks at a sixteenth above the monotonic rate. By then the company has
forgotten ids whose dates are still in the future.

**Why it stays.** A fresh id with such a date cannot be told from a retry of a forgotten one, so accepting it could run a
request twice. Not forgetting them needs a clock that is known to be right. Clocks that agree for weeks look exactly like right
ones, and a slower trusted time would only move the threshold.

**Test.** `replica.TestFreshIDIsAcceptedAfterClocksWereAheadForManyWindows`, which is expected to fail.
