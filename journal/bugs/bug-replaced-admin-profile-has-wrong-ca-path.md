# The runbook for a stolen node left a broken admin profile

**Found by** an independent model that followed the runbooks.

**Symptom and cause.** A profile names its CA file relative to its own directory. The runbook moved a new profile over `profile.toml` without saying
where to create it.

**Fix.** The runbook gives the command, which writes the file beside `profile.toml`. An absolute path would break a profile that is copied to a client
together with its CA file.

**Test.** `operations.TestAdminProfileFromTheRunbookWorks` runs the command from the runbook.
