# A default correction reached the recipient of a former reader

**Found by** a model that reviewed how the readers of a correction are chosen.

**Symptom.** The giver disclosed the holder's remark to a third company. The holder corrected it for the `parties`, which excluded both, and then
with the default visibility. The third company read that last correction.

**Cause.** The node followed all disclosures from the sender on, and only then removed the recipients of the automatic ones. Their own recipients stayed.

**Fix.** It follows no automatic disclosure.

**Test.** The case "default correction omits the recipient of a former reader" of `TestDisclosuresAddOneReaderOfOneEvent`.
