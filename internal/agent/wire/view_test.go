package wire_test

import (
	"testing"

	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/view"
	"github.com/nerova-freight/ledger/ledger"
)

var certifiedEntry = view.CertifiedEntry{
	Certificate: ledger.Certificate{Checkpoint: ledger.Checkpoint{Slot: 1}, Shares: []ledger.Share{{MemberIndex: 2}}},
	ProvenEntry: view.ProvenEntry{Index: 3, Entry: []byte{4}, Proof: []view.Hash{{5}}},
}

func FuzzViewSubscription(f *testing.F) {
	request := view.Request{OwnSize: 2, PublicSize: 3, SharedSize: 4, NeedsImage: true, ImageIndex: 5}
	fuzzRoundTrip(f, wire.ViewSubscription{ID: 1, Request: request}, wire.ViewSubscription.Encode,
		wire.DecodeViewSubscription)
}

func FuzzViewDelivery(f *testing.F) {
	chunk := view.Chunk{Start: 1, Records: []view.Record{{Index: 2, Entry: []byte{3}}}, Proof: []view.Hash{{4}}}
	delivery := &view.Delivery{
		Trailer: certifiedEntry, MemberID: 5, OwnSize: 6, MemberProof: []view.Hash{{7}}, Own: chunk, Public: chunk,
	}
	fuzzRoundTrip(f, wire.ViewDelivery{ID: 1, Delivery: delivery}, wire.ViewDelivery.Encode, wire.DecodeViewDelivery)
}

func FuzzEntryResponse(f *testing.F) {
	fuzzRoundTrip(f, wire.EntryResponse{Index: 3, Entry: &certifiedEntry}, wire.EntryResponse.Encode,
		wire.DecodeEntryResponse)
}
