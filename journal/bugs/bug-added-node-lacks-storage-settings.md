# An added node lacked the company's storage and archive settings

**Found by:** an independent model that tested the operator's tools.

**Symptom:** A node from `company add-node` ran with another segment size, and without the archive.

**Cause:** Its configuration was generated from `company.toml`, which holds neither.

**Fix:** The command copies `[storage]`, `[archive]` and `request_id_window` from the first node configuration in the
company's directory.

**Test:** `TestAddedNodeGetsTheStorageAndArchiveSettings`.
