# One admin credential could exclude every other administrator

**Found by** an independent model that tested the fixes of access control.

**Symptom.** While one admin token filled a node's connections, another got HTTP 429, although a read token was served.

**Cause.** An administrator used only the administrators' reserve, which one credential can fill.

**Fix.** An administrator with few calls then takes the reserve of all such credentials.

**Test.** `TestOneAdministratorCannotExcludeAnother`.
