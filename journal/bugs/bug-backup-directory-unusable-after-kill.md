# A killed backup made its directory unusable

**Found by:** an independent model that tested the operator's tools.

**Symptom:** After a kill during the installation of the copy, each later `backup create` failed with "file exists".

**Cause:** Only opening a storage completed an interrupted installation, and a backup installs before it opens.

**Fix:** `Install` first completes the previous installation.

**Test:** `TestInstallCompletesAnInterruptedOneFirst`.
