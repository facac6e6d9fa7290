# A change of a plate's punctuation was skipped

Found by an independent model that tested the importer's second fixes. A message that changed `B-AB 123` to `BA-B 123` was `SKIPPED`, and the ledger kept the wrong value.

**Cause.** A message took the transport values of a stored one whose segments had the same letters and digits.

**Fix.** The segments must have the same text. Cost: the duplicate of a message of 0.4.0 with a truck in `TDT+20` is held if it has other delimiters.

**Tests.** `TestChangeCorrectsThePunctuationOfATransport`.
