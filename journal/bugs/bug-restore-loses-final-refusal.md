# A restore loses a final refusal that replaced no pending request (open)

**Found by:** the model that [fixed the refusals of pending requests](bug-restore-runs-finally-refused-request.md).

**Symptom:** If a client sends such a request again after a restore from an earlier backup, and it has become valid, it runs. Nothing runs by itself.

**Cause:** The refusal is a row of the company's own state, and is lost like a private write.

**Failed attempt:** We gave every final refusal the shared entry that the refusal of a pending request has. Six tests of the replica and the service then failed, this
one among them. A refusal was no longer final without the other companies, even that of a private request, and it used up its id, under which programs correct
a request. Any token could also add entries to every company's ledger.

Listing refusals in the company's next batch would pass the test, but was not built. It would save only those that a batch follows, so the manual could promise no
more, and the list's length would show other companies how many private requests were refused.

**Test:** `TestRefusalThatReplacedNoDeferredRequestSurvivesARestore`, which is expected to fail.
