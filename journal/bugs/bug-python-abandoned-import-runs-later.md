# An abandoned Python import undid a later one

**Found by:** an independent model that tested the fixes of the clients.

**Symptom:** `import_file` left a paused node and committed on another. The user imported a corrected file. When the node resumed,
the first file's value came back.

**Cause:** The client left the first attempt's connection open, so the node saw a live call. An import has no request id.

**Fix:** Each attempt has its own connection, which is reset when the attempt ends. An attempt that is still connecting never
sends its request. The node checks for cancellation before each write of an import. A failed health check no longer ends an
attempt whose upload advances, and its timeout grows with each silent attempt. The cost is one TLS handshake for each import. A
node that has the whole request and is cut off from the client does not see the reset; only a request id for imports, which is an
API change, would stop it.

**Test:** `test_abandoned_import_does_not_undo_a_later_one`, `test_import_closes_the_connection_of_an_abandoned_attempt`,
`test_import_continues_while_its_upload_starves_the_health_check`, `TestCancelledImportSubmitsNothing`.
