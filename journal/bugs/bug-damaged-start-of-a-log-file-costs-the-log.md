# Damage at the start of a log file cost the whole log

**Found by:** an independent model that tested the core.

**Symptom:** After one flipped bit in the first header of the oldest or newest file, or the loss of the oldest file, a node retired its log.
On two of three nodes, that stopped the company until a restore.

**Cause:** Only the first header said which frames a file holds, and the salvage demanded the file with the first live frame.

**Fix:** The salvage places such a file by its first valid frame, and treats missing first frames as any other gap.

**Tests:** `TestSalvageSkipsAnyFrameButTheLast`, which had left out first headers, and `TestSalvageSkipsAnySegmentButTheLast`.
