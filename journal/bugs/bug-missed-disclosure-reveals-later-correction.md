# The follow-up of an overtaken disclosure revealed a later correction

**Found by** reading the fix for a correction and a disclosure that overtake each other.

**Symptom.** If a disclosure had missed an acceptance, its recipient also read a correction for the parties alone that was confirmed afterwards.

**Cause.** The follow-up was an ordinary disclosure of the acceptance, which covers the event as it is when the node prepares it.

**Fix.** The follow-up has only the key of the missed entry.

**Cost and remainder.** Each missed entry takes one disclosure of the allowance, beyond which the follow-up is rejected. It then keeps its key, which
only the intended reader can use. It does not reach a company to which the recipient has disclosed the event meanwhile.

**Test.** `TestMissedDisclosureOfAnAcceptanceOmitsALaterCorrection`.
