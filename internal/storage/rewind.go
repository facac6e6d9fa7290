package storage

import (
	"context"

	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/state"
)

// RewindSharedLane removes the shared entries from index size on, and flushes that lane with metadata and
// attachments. It leaves the rows unchanged. After an error or a crash, the storage must be discarded.
func (s *Storage) RewindSharedLane(
	ctx context.Context, size uint64, metadata []byte, attachments ...state.Attachment,
) error {
	rewound, err := s.Shared.Rewind(ctx, size)
	if err != nil {
		return err
	}
	return s.replaceSharedChain(rewound, metadata, attachments)
}

// ResetSharedChain is chain.Chain.ResetTo. It leaves the lane's rows and metadata unchanged. After an error or a crash,
// the storage must be discarded.
func (s *Storage) ResetSharedChain(size uint64, frontier []chain.Hash) error {
	reset, err := s.Shared.ResetTo(size, frontier)
	if err != nil {
		return err
	}
	lane := s.GetLane(SharedChain)
	return s.replaceSharedChain(reset, lane.GetMetadata(), lane.State.KeepAttachments())
}

func (s *Storage) replaceSharedChain(replacement *chain.Chain, metadata []byte, attachments []state.Attachment) error {
	s.Shared, s.lanes[SharedChain].Chain = replacement, replacement
	return s.lanes[SharedChain].BeginFlush(metadata, attachments...).Commit()
}
