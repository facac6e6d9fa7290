# The access log's rotation replaced a symbolic link

Found by an independent model that followed leads about custody. After the first rotation, the link's target got no further line.

**Cause.** The rotation library renames the path that it is given.

**Fix.** It is given the link's target.

**Test.** `TestRotationKeepsASymbolicLink`.
