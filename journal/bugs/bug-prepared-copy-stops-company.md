# A copy that was restored earlier stopped the live company

**Found by:** an independent model that tested the last fixes.

**Symptom:** A restore test created a copy with generation 2 and did not start it. Later the company itself was restored as
generation 2. Once the copy ran briefly, the company's node exited and demanded another restore. 0.2.0 is not affected.

**Cause:** Witnesses and nodes ordered two claims of one generation by the times of the restore commands.

**Fix:** A witness keeps the claim that arrives first. A node whose claim no witness has stored yet only queries, and stops if any
witness knows another restore of its generation. So the second restore leaves no claim, even on a witness that has missed the first.
Only if the two have reached different witnesses does the restore time decide, so that they never both stop. A majority of witnesses
was rejected, because often only one has seen the earlier restore. The node stores its confirmed claim in `generation-claim`, so that no
witness can stop it after a restart with the claim of a later copy. An unreachable witness delays the first claim by about a second.

The tester's script expects the copy to stop, but treats the copy's exit as a failed setup. It passes without that check.

**Test:** `TestOrderOfClaimsDecidesWhichRestoreStops`.
