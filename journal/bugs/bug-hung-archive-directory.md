# A hung archive directory blocked its readers without limit

**Found by.** An independent model that reviewed the code.

**Symptom.** It was found by reading the code. A read of a hung mount never returned, and so kept a node from installing a copy.
Two such reads kept the agent from serving any other company.

**Cause.** File system calls ignore a context, and all companies shared two reader goroutines.

**Fix.** Calls to a directory run on their own goroutines, at most 64, with the timeouts of S3. That costs one copy of each read.
The agent has one reader for each company.

**Test.** `TestHungDirectoryIsAnOutage`, `TestHungReadDelaysNoOtherCompany`.
