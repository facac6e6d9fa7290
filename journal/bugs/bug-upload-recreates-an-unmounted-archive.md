# An upload could recreate the directory of an unmounted archive

**Found by** an independent model that tested archive outages, in one of five runs.

**Symptom.** After the archive's directory had been renamed, the nodes reported missing segments instead of an outage. They would have moved segments to the mount point.

**Cause.** `Put` checked the marker, and then created all missing directories by path. The consortium's directory counts as a marker, for the archives of earlier releases.

**Fix.** It opens the root, and checks the marker and creates the directories relative to that descriptor.

**Test.** `TestUploadDuringAnUnmountCreatesNothingInTheMountPoint`.
