# `nerova watch` needed `read_status`

**Found by:** an independent model that followed up known leads.

**Symptom:** A token with only `read_shared` could not watch the shared view.

**Cause:** The command checked its connection with `GetStatus`. The lists of offers and `reconcile` used it to learn the company's
name.

**Fix:** The check is a read of the watched view, and the name comes from the profile.

**Test:** `TestClientCommands`.
