// Package coldtest provides an object store in memory.
package coldtest

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
)

// ObjectStore implements cold.ObjectStore. The zero value is empty.
type ObjectStore struct {
	// Objects holds a []byte for each key.
	Objects sync.Map
	// IsDown makes every request fail.
	IsDown    atomic.Bool
	ReadCount atomic.Int64
}

var errDown = errors.New("the object store is down, or lacks the object")

// Put implements cold.ObjectStore.
func (s *ObjectStore) Put(_ context.Context, key string, source io.Reader, _ int64) error {
	if s.IsDown.Load() {
		return errDown
	}
	content, err := io.ReadAll(source)
	s.Objects.Store(key, content)
	return err
}

// ReadRange implements cold.ObjectStore.
func (s *ObjectStore) ReadRange(_ context.Context, key string, buffer []byte, offset int64) error {
	s.ReadCount.Add(1)
	object, _ := s.Objects.Load(key)
	content, isPresent := object.([]byte)
	if s.IsDown.Load() || !isPresent {
		return errDown
	}
	copy(buffer, content[offset:])
	return nil
}
