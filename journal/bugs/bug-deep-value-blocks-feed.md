# One deeply nested value stopped the REST watch and the export

**Found by:** an independent model that tested the clients.

**Symptom:** A value with 9,999 levels and a line break committed, and no JSON stream could pass it.

**Cause:** With its enclosing messages, it exceeded the 10,000 levels of `encoding/json`.

**Fix:** A put of JSON with over 9,900 levels is refused, unless its id is known. Any such document that is stored, or arrives
through a contract call, is written as text, with the same bytes.

**Test:** `TestClientCommands`.
