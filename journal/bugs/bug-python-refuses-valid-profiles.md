# The Python client refused profiles that the Go SDK accepts

**Found by:** an independent model that tested the connectors, by reading the code.

**Symptom:** `server_name`, a missing `ca_file`, and `token` beside `token_file` each raised `ProfileError`.

**Cause:** The two loaders had different rules.

**Fix:** Python follows the Go SDK: it verifies `server_name`, trusts the system's roots without `ca_file`, and prefers `token`.

**Test:** `test_profile_fields_of_the_go_sdk`.
