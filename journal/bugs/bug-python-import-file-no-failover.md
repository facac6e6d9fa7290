# A Python import never left a silent node

**Found by:** an independent model that compared the product with public bug reports of other systems.

**Symptom:** With its node paused, `import_file` waited for the whole timeout.

**Cause:** An import can be slow, so its attempt had no timeout of its own.

**Fix:** The client asks `/healthz` twice a second during an import, and moves on if that is silent for 3 s. A timeout for the
attempt was rejected, because it would interrupt large imports.

**Test:** `test_import_leaves_a_paused_node`.
