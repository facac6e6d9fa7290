package relay

import (
	"errors"
	"math"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/ledger"
)

var errSlotEnded = errors.New("the slot has ended")

// isRemoved reports whether the company called name was removed, as a participant or after its promotion.
func isRemoved(config *consortium.Config, name string) bool { return config.GetAnyMember(name) == nil }

// followsChain reports whether the company called name may get each new entry.
func followsChain(config *consortium.Config, name string) bool {
	return !isRemoved(config, name) && !config.Participants.Find(name).HasViewScope()
}

// readEntries gives a view member only what it could fetch before its conversion, and a removed company no entry after
// the slot in which it ceased to be a participant. If that was a promotion, the voters' link serves the rest.
func (s *Server) readEntries(
	config *consortium.Config, name string, request wire.FetchRequest,
) (wire.FetchResponse, error) {
	if row := config.Participants.Find(name); !followsChain(config, name) {
		lastIndex := row.Version
		if row.HasViewScope() {
			// With any TreeSize, a proof could have the leaf hash of any entry, against which to test guesses.
			lastIndex = row.ConversionIndex
			if endsSlot, err := s.endsSlot(request.TreeSize); !endsSlot || lastIndex == 0 {
				return wire.FetchResponse{}, err
			}
		}
		if request.End > lastIndex {
			end, err := s.findSlotEnd(lastIndex)
			if request.End = min(request.End, end); err != nil || request.Start >= request.End {
				return wire.FetchResponse{}, err
			}
		}
	}
	return agent.ReadFetchResponse(s.options.Context, s.options.Chain, request, wire.FullParticipantFetchBytes)
}

// endsSlot reports whether a slot with a trailer, or an epoch, ends at size.
func (s *Server) endsSlot(size uint64) (endsSlot bool, err error) {
	err = s.options.Chain.Read(s.options.Context, size-1, size, func(_ uint64, entry []byte) error {
		kind := ledger.GetEntryKind(entry)
		endsSlot = kind == ledger.KindTrailer || kind == ledger.KindConfiguration
		return nil
	})
	return endsSlot, err
}

// findViewEnd returns the index from which the view member with row gets no entry.
func (s *Server) findViewEnd(row *consortium.Participant) (uint64, error) {
	if row.IsActive() {
		return math.MaxUint64, nil
	}
	return s.findSlotEnd(row.Version)
}

// findSlotEnd returns the size of the chain after the slot with the transaction at index. It returns 0 if that slot has
// no certificate yet.
func (s *Server) findSlotEnd(index uint64) (end uint64, err error) {
	if cached, found := s.slotEnds.Load(index); found {
		return cached.(uint64), nil
	}
	if end = s.options.GetView().Certificate.Size; end <= index {
		return 0, nil
	}
	err = s.options.Chain.Read(s.options.Context, index, end, func(index uint64, entry []byte) error {
		if ledger.GetEntryKind(entry) != ledger.KindSlotHeader {
			return nil
		}
		end = index
		return errSlotEnded
	})
	if err != nil && !errors.Is(err, errSlotEnded) {
		return 0, err
	}
	s.slotEnds.Store(index, end)
	return end, nil
}
