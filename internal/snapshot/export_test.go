package snapshot

var (
	WriteSnapshot   = (*Files).writeSnapshot
	RemoveSnapshots = (*Files).removeSnapshots
)
