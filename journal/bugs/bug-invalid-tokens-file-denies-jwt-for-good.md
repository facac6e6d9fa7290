# An invalid tokens file denied a request for good

Found by an independent model that tested the clients. A user was in two groups, and the tokens file was cut within the entry of one. A write that this group
allows got `PERMISSION_DENIED` instead of `UNAVAILABLE`. The denial was final, so the same request failed after the file's repair too.

**Cause.** The remaining group counted as the JWT's whole grant.

**Fix.** A JWT is refused as `UNAVAILABLE` unless the entries of all its groups are intact.

**Cost.** Until the repair, that node also refuses what the intact group allows. Serving it would need a second kind of denial in every check of a scope, the importer's too.

**Test.** `TestJWTIsNotDeniedByItsRemainingGroupsWhileTheFileIsInvalid`.
