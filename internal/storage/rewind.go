package storage

import "context"

// RewindSharedLane removes the shared entries from index size on, and flushes that lane with metadata. It leaves the
// rows unchanged. After an error or a crash, the storage must be discarded.
func (s *Storage) RewindSharedLane(ctx context.Context, size uint64, metadata []byte) error {
	rewound, err := s.Shared.Rewind(ctx, size)
	if err != nil {
		return err
	}
	s.Shared, s.lanes[SharedChain].Chain = rewound, rewound
	return s.lanes[SharedChain].BeginFlush(metadata).Commit()
}
