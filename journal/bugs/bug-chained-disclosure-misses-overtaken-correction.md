# The recipient of a second-hand disclosure missed an overtaken correction

**Found by** an independent model that tested the second custody fixes.

**Symptom.** A disclosure overtook a correction. Its recipient disclosed the event to a third company before it had received the
correction's key, and that company never read the correction.

**Cause.** The correction's sender considered only the disclosures before the correction, and the first recipient had no key to pass on.

**Fix.** The node that sends a missed disclosure also sends it to those to whom a recipient has since disclosed the event without that
key. Each such disclosure is judged by the entries before it, so a repeated request adds no other reader. The node looks again after its
own disclosures have committed, since another can overtake them too.

**Cost.** Only after such an overtaking, the node reads the container's later entries. It skips that search beyond 100,000 entries.

**Test.** `TestMissedDisclosureReachesAChainedRecipient`.
