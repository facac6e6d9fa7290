# A receipt with JSON escapes was called invalid

**Found by** an independent model that tested the clients.

**Symptom.** After PHP or .NET had encoded a receipt again, with `\/` or `\u002B`, Go's verifier refused it and Python's accepted it.

**Cause.** `tlog.Hash` decodes the raw text of its JSON string, and resolves no escape.

**Fix.** `Parse` decodes the document into plain values first, and fills the receipt from those.

**Tests.** `TestReceiptWithJSONEscapesIsValid`.
