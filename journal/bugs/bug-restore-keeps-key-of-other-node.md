# A restored company signed with a key that only another node had

**Found by:** an independent model that followed up recorded leads.

**Symptom:** The company used a key from before the restore without a new approval, and contradicted a batch that it had
signed.

**Cause:** A restore retired only the backup's key and those of the first node.

**Fix:** Each node's restore lists its keys in `revocations.json`, which the nodes merge. A node that is restored after
the company has started leaves out the keys that the running nodes use. Moving the key files was rejected, because their
directory can be read-only or mirrored from elsewhere.

**Test:** `TestRestoreRetiresTheSigningKeysOfEveryNode`.
