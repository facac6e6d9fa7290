package service

import "github.com/nerova-freight/ledger/contract"

// PeekSharedState is replica.Replica.PeekSharedState.
func (s *Service) PeekSharedState(name string, read func(contract.Reader)) {
	s.replica.PeekSharedState(name, read)
}
