# A key between two rotations stopped a restored company

**Found by:** an independent model that tested storage and restores.

**Symptom:** A company rotated its key twice after its backup, was restored, and got its old keys back. It voted with the first new key, and
then exited at each start as rolled back.

**Cause:** The witnesses named only the key of their current epoch, so the restore did not retire the one before it.

**Fix:** A separate link service names the caller's keys of all epochs, and the restore retires the newest 256 of each witness. Retiring all keys
up to the witnesses' epoch number was rejected, because a dishonest one could then retire future keys.

**Test:** `TestKeyFromBeforeARestoreIsRefusedIfItIsCopiedBackLater`.
