package companylog

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/network/identity"
	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage/wal"
)

// The subdirectories of Options.Directory.
const (
	// currentDirectory holds the write-ahead log. One with no hard state is empty.
	currentDirectory = "current"
	// retiredDirectory holds a stale or damaged log until its replica id is replaced.
	retiredDirectory = "retired"
	// discardedDirectory holds a log during its deletion, which is not atomic.
	discardedDirectory = "discarded"
)

// ErrAlreadyBootstrapped is returned by Bootstrap for a directory that has a log.
var ErrAlreadyBootstrapped = errors.New("the directory already has a company log")

const (
	savedStateVersion   = 3
	maxEarlierHistories = 16
)

// historyEnd is the sync count with which a log has left a history.
type historyEnd struct{ historyID, syncCount uint64 }

// savedState is the write-ahead log's hard state record: a version byte, then
// the fields in the order of visitFields.
type savedState struct {
	local.HardState
	replicaID local.ReplicaID
	// historyID names the sequence of syncs that the sync counter follows. It is
	// zero after Bootstrap, and changes at each start with an unverified disk.
	historyID uint64
	// commit is a lower bound that covers configuration's entry, if present. Version 1 has only its index.
	commit        logPoint
	engineName    string
	configuration configuration
	// identity is zero after Bootstrap and in version 1.
	identity identity.Identity
	// earlierHistories are the last histories that this log continues, oldest first. It is empty before version 3.
	earlierHistories []historyEnd
}

func (s *savedState) visitFields(c *fieldCoder, version uint8) {
	c.visitIDs(&s.replicaID, &s.Vote)
	c.visitUints(&s.Term, &s.historyID, &s.commit.index)
	c.visitStrings(&s.engineName)
	c.visitConfiguration(&s.configuration)
	if version >= 2 {
		c.visitUints(&s.commit.term, &s.commit.digest)
		c.visitIdentity(&s.identity)
	}
	if version >= 3 {
		visitLength(c, &s.earlierHistories, maxEarlierHistories)
		for i := range s.earlierHistories {
			c.visitUints(&s.earlierHistories[i].historyID, &s.earlierHistories[i].syncCount)
		}
	}
}

func encodeSavedState(state *savedState) []byte {
	coder := fieldCoder{buffer: append(make([]byte, 0, 512), savedStateVersion)}
	state.visitFields(&coder, savedStateVersion)
	return coder.buffer
}

func decodeSavedState(data []byte) (savedState, error) {
	var state savedState
	reader := codec.NewReader(data)
	state.visitFields(&fieldCoder{reader: reader}, readFormatVersion(reader, "company log hard state", savedStateVersion))
	return state, reader.Finish()
}

// Bootstrap creates the log of nodeName, one of the founding members of a new
// company. It is called once for each founder, with the same members. It must
// not be called for a node that joins later or replaces a disk: such a node
// starts with an empty directory.
func Bootstrap(fileSystem vfs.FS, directory, nodeName string, members []Member) error {
	return BootstrapAt(fileSystem, directory, nodeName, members, wal.Snapshot{})
}

// BootstrapAt is Bootstrap for a log that begins after the trim point start. The
// state machine of at least one founder must be at start.Index already; the
// others restore theirs from it.
func BootstrapAt(fileSystem vfs.FS, directory, nodeName string, members []Member, start wal.Snapshot) error {
	founders := configuration{version: 1 + start.Term}
	for _, member := range members {
		if err := checkMember(member); err != nil {
			return err
		}
		if founders.findMember(member.Name) >= 0 {
			return fmt.Errorf("members lists node %q twice", member.Name)
		}
		founders.members = append(founders.members, memberRecord{Member: member})
	}
	if len(members) > MaxMembers {
		return fmt.Errorf("members has %d nodes, the limit is %d", len(members), MaxMembers)
	}
	slices.SortFunc(founders.members, compareMembers)
	for i := range founders.members {
		founders.members[i].voterID = local.ReplicaID(i + 1)
	}
	self := founders.findMember(nodeName)
	if self < 0 {
		return fmt.Errorf("members does not list node %q", nodeName)
	}

	files := store{fileSystem, directory}
	log, err := files.openEmptyLog()
	if err != nil {
		return err
	}
	state := savedState{replicaID: founders.members[self].voterID, configuration: founders}
	state.commit.position = position{start.Term, start.Index}
	state.Term = start.Term
	return errors.Join(log.Reset(start), log.SetHardState(encodeSavedState(&state)), log.Sync(), log.Close())
}

// store manages the subdirectories of a log directory.
type store struct {
	fs        vfs.FS
	directory string
}

func (s store) getPath(name string) string { return s.fs.PathJoin(s.directory, name) }

func (s store) openLog(options wal.Options) (*wal.Log, error) {
	if err := durable.CreateDirectory(s.fs, s.getPath(currentDirectory)); err != nil {
		return nil, err
	}
	return wal.Open(s.fs, s.getPath(currentDirectory), options)
}

// salvageLog is openLog for a log that may lack some frames.
func (s store) salvageLog(options wal.Options) (*wal.Log, []wal.Gap, error) {
	log, err := s.openLog(options)
	if errors.Is(err, wal.ErrDamaged) || errors.Is(err, wal.ErrUnreadable) {
		return wal.Salvage(s.fs, s.getPath(currentDirectory), options)
	}
	return log, nil, err
}

func (s store) hasRetiredLog() bool {
	_, err := s.fs.Stat(s.getPath(retiredDirectory))
	return !errors.Is(err, fs.ErrNotExist)
}

// retireLog moves the closed current log away. An earlier retired log takes
// precedence, because its replica id is the one that is still a voter.
func (s store) retireLog() error {
	if s.hasRetiredLog() {
		return s.deleteLog(currentDirectory)
	}
	return s.renameLog(currentDirectory, retiredDirectory)
}

// reinstateLog replaces the closed current log with the retired one.
func (s store) reinstateLog() error {
	if err := s.deleteLog(currentDirectory); err != nil {
		return err
	}
	return s.renameLog(retiredDirectory, currentDirectory)
}

func (s store) deleteLog(name string) error {
	if err := s.fs.RemoveAll(s.getPath(discardedDirectory)); err != nil {
		return err
	}
	if err := s.renameLog(name, discardedDirectory); err != nil {
		return err
	}
	return s.fs.RemoveAll(s.getPath(discardedDirectory))
}

func (s store) renameLog(from, to string) error {
	if err := s.fs.Rename(s.getPath(from), s.getPath(to)); err != nil {
		return err
	}
	return durable.SyncDirectory(s.fs, s.directory)
}
