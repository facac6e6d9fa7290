# A move that 0.4.0 had recorded could not be cancelled

**Found by** an independent model that read the importer's fixes.

**Cause.** The checks for [contradicting times](bug-import-two-time-qualifiers-contradict.md), ports and carriers also applied to a cancellation, which repeats the segments of its original.

**Fix.** A cancellation shares no value, so it skips them. Under the identity `event` its two times must still agree, since they select the move: a tester's cancellation retracted another one.

**Test.** `TestCancellationCanRepeatTheContradictionsOfItsOriginal`, `TestCancellationThatItsTimeIdentifiesNeedsOneTime`.
