// Package legacy reads the state of a data directory of format version 1, which is a Pebble database:
//
//	metadataPrefix                    -> databaseVersion, then the number of parts as a uvarint
//	metadataPrefix and 32-bit index   -> that part of the metadata
//	rowPrefix and key                 -> value
//
// It never writes to the database. The files that it checks by itself were written by release 0.1.0, so their
// formats cannot change, and its tests read such files.
package legacy

import (
	"encoding/binary"
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/storage/damage"
	"github.com/nerova-freight/ledger/internal/storage/table"
)

const (
	databaseVersion = 1
	metadataPrefix  = 'm'
	rowPrefix       = 'r'

	pebbleFormat = pebble.FormatFlushableIngestExcises
)

// State is an open database.
type State struct{ database *pebble.DB }

// Open opens the database in directory for reading.
func Open(fs vfs.FS, directory string) (*State, error) {
	// Peek fails for a format that Pebble does not know, which is no damage.
	description, err := pebble.Peek(directory, fs)
	if err != nil {
		return nil, err
	}
	if description.FormatMajorVersion > pebbleFormat {
		return nil, fmt.Errorf("%s has Pebble format %d, expected %d", directory, description.FormatMajorVersion,
			pebbleFormat)
	}
	if err := checkManifest(fs, directory); err != nil || !description.Exists {
		return &State{}, classifyError(err)
	}
	database, err := pebble.Open(directory, &pebble.Options{
		FS: tableCheckFS{fs}, ReadOnly: true, DisableTableStats: true, Logger: silentLogger{},
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	})
	return &State{database: database}, classifyError(err)
}

// classifyError is needed because Pebble does not mark every parse error as corruption.
func classifyError(err error) error {
	if _, isSystemError := errors.AsType[syscall.Errno](err); isSystemError || err == nil {
		return damage.ClassifyReadError(err)
	}
	if errors.Is(err, damage.ErrDamaged) {
		return err
	}
	return damage.Errorf("%w", err)
}

// ReadMetadata returns the metadata of the last flush, or nil if there was none.
func (s *State) ReadMetadata() ([]byte, error) {
	if s.database == nil {
		return nil, nil
	}
	header, err := s.appendValue(nil, []byte{metadataPrefix})
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, classifyError(err)
	}
	reader := codec.NewReader(header)
	reader.ReadVersion("state database", databaseVersion)
	var metadata []byte
	for index := range reader.ReadUint() {
		metadata, err = s.appendValue(metadata, binary.BigEndian.AppendUint32([]byte{metadataPrefix}, uint32(index)))
		if err != nil {
			return nil, classifyError(fmt.Errorf("metadata part %d: %w", index, err))
		}
	}
	return metadata, reader.Finish()
}

func (s *State) appendValue(buffer, databaseKey []byte) ([]byte, error) {
	value, closer, err := s.database.Get(databaseKey)
	if err != nil {
		return nil, err
	}
	return append(buffer, value...), closer.Close()
}

// IterateRows yields all rows in ascending order, and then any error. It requires that there is metadata.
func (s *State) IterateRows(yield func(table.Row, error) bool) {
	rows, err := s.database.NewIter(&pebble.IterOptions{LowerBound: []byte{rowPrefix}, UpperBound: []byte{rowPrefix + 1}})
	if err != nil {
		yield(table.Row{}, classifyError(err))
		return
	}
	isStopped := false
	for hasRow := rows.First(); hasRow && !isStopped; hasRow = rows.Next() {
		isStopped = !yield(table.Row{Key: rows.Key()[1:], Value: rows.Value()}, nil)
	}
	if err := rows.Close(); err != nil && !isStopped {
		yield(table.Row{}, classifyError(err))
	}
}

// Close releases the files.
func (s *State) Close() error {
	if s.database == nil {
		return nil
	}
	return s.database.Close()
}

// silentLogger drops Pebble's messages, which can contain private keys.
type silentLogger struct{}

func (silentLogger) Infof(string, ...any)  {}
func (silentLogger) Errorf(string, ...any) {}

// Fatalf must not return. Pebble calls it for a broken invariant.
func (silentLogger) Fatalf(format string, _ ...any) {
	panic("state store: Pebble reports a fatal error: " + format)
}
