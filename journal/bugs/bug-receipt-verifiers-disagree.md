# The Go and Python verifiers disagreed

**Found by** an independent model that tested the freight functions.

**Symptom.** Go accepted a `details_key` outside `entries`, and Python an unknown or repeated signature line. Go accepted the
receipt of a private entry that is no transaction, which Python refused. Python also showed corrected and withdrawn entries as
they were sent.

**Cause.** Each verifier lacked a check that the other had.

**Fix.** Both refuse all three, and the node issues no receipt of a private entry that is no transaction. One that an earlier
release issued is now invalid in Go too, as the specification always said. Python's `statuses` applies the later entries.

**Tests.** `test_both_verifiers_refuse_additions_to_a_receipt`, `test_history_with_every_action`,
`TestDisclosureCannotImitateASharedEntry`.
