# A key that its company did not hold was enacted

**Found by:** a model that used the manual as an operator.

**Symptom:** A member file with a wrong recovery key and a new signing key was enacted. If more than f companies then restored, shared
writes could never resume.

**Cause:** A new encryption or recovery key waits for its owner, but not if the signing key, CAs or addresses change too, because the owner
may be unable to connect.

**Fix:** In that case, and in the upgrade from rule version 1, the proposer's node needs a signature of the new keys by a current signing or
recovery key of their company. The `company` commands write those endorsements into `member.json`, which earlier programs then refuse. A
company that has lost both keys gets its credentials first, with `--credentials-only`, and then confirms the others itself. The contract
does not check this, because released outcomes are frozen. No node can tell whether an offline key file is lost later.

**Test:** `TestKeyThatItsCompanyLacksIsNeverEnacted`, `TestKeysOfAStoppedCompanyAreReplacedOnlyWithItsEndorsement` and
`TestEncodedProposalCannotOmitTheEndorsement`.
