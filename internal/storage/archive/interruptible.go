package archive

import (
	"context"
	"fmt"
	"io"
	"time"
)

const (
	// A call fails after this long without progress. The last step of an upload, its sync, shows none.
	readTimeout = 30 * time.Second
	putTimeout  = 15 * time.Minute
	// maxBlockedCallCount bounds the threads that a hung mount holds.
	maxBlockedCallCount = 64
)

// interruptibleStore returns from a call when its context ends or times out, even if the store's call still blocks.
type interruptibleStore struct {
	store Store
	slots chan struct{}
}

// NewInterruptibleStore wraps a store that ignores contexts, as a DirectoryStore does.
func NewInterruptibleStore(store Store) Store {
	return interruptibleStore{store: store, slots: make(chan struct{}, maxBlockedCallCount)}
}

// runCall returns the result of call, which may outlive it after an error.
func (s interruptibleStore) runCall(
	ctx context.Context, timeout time.Duration, call func(context.Context) error,
) error {
	ctx, cancel := WithStallTimeout(ctx, timeout)
	defer cancel()
	result := make(chan error, 1)
	select {
	case s.slots <- struct{}{}:
		go func() {
			defer func() { <-s.slots }()
			result <- call(ctx)
		}()
	case <-ctx.Done():
	}
	select {
	case err := <-result:
		reportProgress(ctx)
		return err
	case <-ctx.Done():
		return fmt.Errorf("the archive directory has not answered: %w", context.Cause(ctx))
	}
}

// Put keeps source from the store's call, since the caller closes it after an error.
func (s interruptibleStore) Put(ctx context.Context, key string, source io.Reader, size int64, mode PutMode) error {
	reader, writer := io.Pipe()
	copied := make(chan struct{})
	go func() {
		defer close(copied)
		_, err := io.Copy(writer, source)
		writer.CloseWithError(err)
	}()
	err := s.runCall(ctx, putTimeout, func(ctx context.Context) error {
		return s.store.Put(ctx, key, progressReader{reader, ctx}, size, mode)
	})
	_ = reader.Close() // It ends the copy, and never fails.
	<-copied
	return err
}

func (s interruptibleStore) GetVersion(ctx context.Context, key string) (ObjectVersion, error) {
	var version ObjectVersion
	err := s.runCall(ctx, readTimeout, func(ctx context.Context) (err error) {
		version, err = s.store.GetVersion(ctx, key)
		return err
	})
	if err != nil {
		return ObjectVersion{}, err
	}
	return version, nil
}

func (s interruptibleStore) SyncObject(ctx context.Context, key string) error {
	return s.runCall(ctx, putTimeout, func(ctx context.Context) error { return s.store.SyncObject(ctx, key) })
}

func (s interruptibleStore) ReadRange(
	ctx context.Context, key string, version ObjectVersion, buffer []byte, offset int64,
) error {
	data := make([]byte, len(buffer))
	err := s.runCall(ctx, readTimeout, func(ctx context.Context) error {
		return s.store.ReadRange(ctx, key, version, data, offset)
	})
	if err == nil {
		copy(buffer, data)
	}
	return err
}
