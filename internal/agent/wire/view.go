package wire

import (
	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/view"
)

// ViewSubscription asks a node of a voter for one ViewDelivery, once it has something beyond Request. Its message has
// the epoch of the member's view.Verifier. It replaces the connection's earlier one.
type ViewSubscription struct {
	ID uint64
	view.Request
}

// Encode returns the fields in order.
func (s ViewSubscription) Encode() []byte {
	return view.AppendRequest(codec.AppendUint(nil, s.ID), s.Request)
}

// DecodeViewSubscription reads what ViewSubscription.Encode wrote.
func DecodeViewSubscription(body []byte) (ViewSubscription, error) {
	reader := codec.NewReader(body)
	subscription := ViewSubscription{reader.ReadUint(), view.ReadRequest(reader)}
	return subscription, reader.Finish()
}

// ViewDelivery answers the ViewSubscription with ID.
type ViewDelivery struct {
	ID uint64
	// Delivery is nil if the node cannot or may not serve the request.
	Delivery *view.Delivery
}

// Encode returns ID, and Delivery unless it is nil.
func (d ViewDelivery) Encode() []byte {
	buffer := codec.AppendUint(nil, d.ID)
	if d.Delivery == nil {
		return buffer
	}
	return view.AppendDelivery(buffer, d.Delivery)
}

// DecodeViewDelivery reads what ViewDelivery.Encode wrote. It checks no signature or proof.
func DecodeViewDelivery(body []byte) (ViewDelivery, error) {
	reader := codec.NewReader(body)
	delivery := ViewDelivery{ID: reader.ReadUint()}
	if reader.Len() > 0 {
		delivery.Delivery = view.ReadDelivery(reader)
	}
	return delivery, reader.Finish()
}

// EntryRequest asks for the shared entry at Index. The entry at ReferrerIndex must be in one of the sender's logs, and
// must be that entry or reference it. Otherwise groupkey.MayFetchEntry decides.
type EntryRequest struct{ Index, ReferrerIndex uint64 }

// Encode returns the fields in order.
func (r EntryRequest) Encode() []byte {
	return codec.AppendUint(codec.AppendUint(nil, r.Index), r.ReferrerIndex)
}

// DecodeEntryRequest reads what EntryRequest.Encode wrote.
func DecodeEntryRequest(body []byte) (EntryRequest, error) {
	reader := codec.NewReader(body)
	request := EntryRequest{reader.ReadUint(), reader.ReadUint()}
	return request, reader.Finish()
}

// EntryResponse answers the EntryRequest for Index.
type EntryResponse struct {
	Index uint64
	// Entry is nil if the node cannot or may not serve the request.
	Entry *view.CertifiedEntry
}

// Encode returns Index, and Entry unless it is nil.
func (r EntryResponse) Encode() []byte {
	buffer := codec.AppendUint(nil, r.Index)
	if r.Entry == nil {
		return buffer
	}
	return view.AppendCertifiedEntry(buffer, *r.Entry)
}

// DecodeEntryResponse reads what EntryResponse.Encode wrote. It checks no signature or proof.
func DecodeEntryResponse(body []byte) (EntryResponse, error) {
	reader := codec.NewReader(body)
	response := EntryResponse{Index: reader.ReadUint()}
	if reader.Len() > 0 {
		response.Entry = new(view.ReadCertifiedEntry(reader))
	}
	return response, reader.Finish()
}
