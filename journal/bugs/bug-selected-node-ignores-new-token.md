# A command with `--node` did not follow its profile

**Found by:** an independent model that tested the clients.

**Symptom:** A sink with `--node` kept its old token after the profile was replaced, and exited when that token was revoked.

**Cause:** `SelectNode` detached its copy from the file.

**Fix:** The copy follows the file, and selects the node from each version.

**Test:** `TestGetLatestKeepsTheCallersChangesAndTheCompany`.
