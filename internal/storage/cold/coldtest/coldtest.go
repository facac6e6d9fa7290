// Package coldtest provides an object store in memory.
package coldtest

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/internal/storage/cold"
	"github.com/nerova-freight/ledger/internal/storage/damage"
)

// ObjectStore implements cold.ObjectStore. The zero value is empty.
type ObjectStore struct {
	// IsDown makes every request fail.
	IsDown       atomic.Bool
	RequestCount atomic.Int64
	// Seconds is the store's clock.
	Seconds atomic.Int64

	mutex   sync.Mutex
	objects map[string]object
}

type object struct {
	content    []byte
	uploadTime time.Time
}

// ErrDown is the result of each request while IsDown is set.
var ErrDown = errors.New("the object store is down")

func (s *ObjectStore) serveRequest(serve func() error) error {
	if s.RequestCount.Add(1); s.IsDown.Load() {
		return ErrDown
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.objects == nil {
		s.objects = map[string]object{}
	}
	return serve()
}

// PutObject implements cold.ObjectStore.
func (s *ObjectStore) PutObject(_ context.Context, name string, content []byte) error {
	return s.serveRequest(func() error {
		s.objects[name] = object{bytes.Clone(content), time.Unix(s.Seconds.Load(), 0)}
		return nil
	})
}

// ReadRange implements cold.ObjectStore.
func (s *ObjectStore) ReadRange(_ context.Context, name string, buffer []byte, offset int64) error {
	return s.serveRequest(func() error {
		content := s.objects[name].content
		if int(offset)+len(buffer) > len(content) {
			return damage.Errorf("object %s is missing or truncated", name)
		}
		copy(buffer, content[offset:])
		return nil
	})
}

// ListObjects implements cold.ObjectStore.
func (s *ObjectStore) ListObjects(context.Context) (listed []cold.ObjectInfo, _ error) {
	err := s.serveRequest(func() error {
		for _, name := range slices.Sorted(maps.Keys(s.objects)) {
			listed = append(listed, cold.ObjectInfo{Name: name, UploadTime: s.objects[name].uploadTime})
		}
		return nil
	})
	return listed, err
}

// DeleteObject implements cold.ObjectStore.
func (s *ObjectStore) DeleteObject(_ context.Context, name string) error {
	return s.serveRequest(func() error {
		delete(s.objects, name)
		return nil
	})
}

// GetSize implements cold.ObjectStore.
func (s *ObjectStore) GetSize(_ context.Context, name string) (size int64, _ error) {
	err := s.serveRequest(func() error {
		size = int64(len(s.objects[name].content))
		return nil
	})
	return size, err
}

// GetContent returns the stored bytes of an object, which the caller can alter while no request runs.
func (s *ObjectStore) GetContent(name string) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.objects[name].content
}
