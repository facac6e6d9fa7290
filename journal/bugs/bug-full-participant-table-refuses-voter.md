# A full participant table refused a new voter

**Found by** reading the code.

**Symptom.** With 3 MiB of participant rows, `add-company` for a voter was rejected until a promotion freed a row.

**Cause.** A new voter is a participant until it has caught up. Only the command line kept room for that, and only against admissions.

**Fix.** Rule version 5 adds 128 KiB that only a voter's admission or a removal may use. The contract checks it.

**Tests.** `governance.TestVoterCanBeAddedToAFullParticipantTable` and `TestFullParticipantTableAdmitsOnlyVoters`.
