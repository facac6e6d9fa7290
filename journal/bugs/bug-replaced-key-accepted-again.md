# Keys that a returning company had replaced were accepted again

**Found by:** an independent model that tested the global layer.

**Symptom:** A company was removed, rotated its keys and returned. `update-company` with its old member file then reinstated all three old
keys.

**Cause:** Keys were retired by comparing two consecutive epochs, and a removed company is in only one of them.

**Fix:** Rule version 3 stores a removed company's keys, and retires those that it does not return with. Retiring all at the removal would
have barred a return with unchanged keys. Under any version, `update-company` and `add-company` also compare each new key with the company's
earlier epochs. Under version 2, a proposal through the API still passes.

**Test:** `TestCommandsRefuseAKeyThatAReturningCompanyReplaced`, and `TestKeyThatAReturningCompanyReplacedIsNeverReinstated`, which is
expected to fail under rule version 2.
