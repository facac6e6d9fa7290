package attest

var (
	WriteSnapshot   = (*SnapshotFiles).writeSnapshot
	RemoveSnapshots = (*SnapshotFiles).removeSnapshots
)
