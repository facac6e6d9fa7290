package governance

import (
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
)

func (c *Change) hasRestoreID() bool {
	return slices.ContainsFunc(c.Update, func(update Update) bool { return update.RestoreID != 0 })
}

// appendRestoreIDs appends what restoreFormat adds to extendedFormat: the RestoreID of each Update.
func appendRestoreIDs(buffer []byte, change *Change) []byte {
	for _, update := range change.Update {
		buffer = codec.AppendUint(buffer, uint64(update.RestoreID))
	}
	return buffer
}

func readRestoreIDs(reader *codec.Reader, change *Change) {
	for index := range change.Update {
		id := consortium.RestoreID(reader.ReadUint())
		if _, err := consortium.ParseRestoreID(id.String()); id != 0 && err != nil {
			reader.Fail("restore_id %d has no JSON form", uint64(id))
		}
		change.Update[index].RestoreID = id
	}
}

// checkRestoreID refuses another restore ID for the signing key of previous, which may be nil. The restored company has
// forgotten what that key has signed.
func checkRestoreID(previous, member *consortium.Member) error {
	if previous != nil && member.RestoreID != previous.RestoreID && member.SigningKey.Equal(previous.SigningKey) {
		return fmt.Errorf("the restore_id of %s can change only with a new signing_key", member.Name)
	}
	return nil
}
