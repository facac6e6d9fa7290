package pipeline

import (
	"context"
	"time"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/platform/stage"
)

// A message between the pipelines of a company starts with one of these bytes.
const (
	// messageRequests is followed by the uvarint ID, MayJoin, the fingerprints and the records of a service.Message.
	messageRequests byte = iota + 1
	// messageCertified is followed by the uvarint argument of AnnounceCertificate.
	messageCertified
	// messageInquiry is followed by the list of uvarints in service.Dispatch.Inquiry.
	messageInquiry
	// messageReceipt is followed by such a list and the uvarint log index of a service.Receipt.
	messageReceipt
	// messageOfferResponse is followed by the arguments of service.Core.HandleOfferResponse.
	messageOfferResponse
	// messageTracedRequests is messageRequests for a message that is traced.
	messageTracedRequests
	// messageStageReports is followed by the argument of stage.Tracker.HandleReports.
	messageStageReports
)

// Receive takes a message of another node's Options.Send, and keeps it. It ignores a malformed one.
func (p *Pipeline) Receive(from string, message []byte) {
	reader := codec.NewReader(message)
	switch kind := reader.ReadUint8(); kind {
	case messageRequests, messageTracedRequests:
		if requests := readRequests(reader); reader.Err() == nil {
			requests.IsTraced = kind == messageTracedRequests
			p.options.Log.NotifyClientActivity(from)
			p.service.HandleForwarded(from, requests.Records)
			p.receiveRequests(from, requests)
		}
	case messageInquiry:
		if ids := readMessageIDs(reader); reader.Finish() == nil {
			p.answerInquiry(from, ids)
		}
	case messageReceipt:
		receipt := service.Receipt{MessageIDs: readMessageIDs(reader), LogIndex: reader.ReadUint()}
		if reader.Finish() == nil {
			p.service.HandleReceipt(receipt)
		}
	case messageOfferResponse:
		if id, isKnown := reader.ReadUint(), reader.ReadBool(); reader.Finish() == nil {
			p.service.HandleOfferResponse(id, isKnown)
		}
	case messageStageReports:
		p.stages.HandleReports(reader.ReadRest())
	case messageCertified:
		p.service.HandleCertified(reader.ReadUint())
	}
}

// HandleConnected reports a new connection to the node called peer.
func (p *Pipeline) HandleConnected(peer string) { p.service.HandleConnected(peer) }

// AnnounceCertificate passes the agent's certified size to the services whose clients wait for it.
func (p *Pipeline) AnnounceCertificate(sharedSize uint64) {
	p.stages.HandleProgress(stage.Progress{CertifiedSize: sharedSize})
	for _, peer := range p.service.HandleCertified(sharedSize) {
		p.options.Send(peer, codec.AppendUint([]byte{messageCertified}, sharedSize), nil)
	}
}

func readMessageIDs(reader *codec.Reader) []uint64 {
	return codec.ReadList(reader, reader.Len(), (*codec.Reader).ReadUint)
}

func encodeRequestsHeader(message service.Message) []byte {
	header := codec.AppendBool(codec.AppendUint([]byte{messageRequests}, message.ID), message.MayJoin)
	if message.IsTraced {
		header[0] = messageTracedRequests
	}
	return codec.AppendList(header, message.Fingerprints, func(buffer []byte, fingerprint service.Fingerprint) []byte {
		return append(codec.AppendString(buffer, string(fingerprint.Key)), fingerprint.Digest[:]...)
	})
}

func readRequests(reader *codec.Reader) service.Message {
	readFingerprint := func(reader *codec.Reader) service.Fingerprint {
		fingerprint := service.Fingerprint{Key: replica.RequestKey(reader.ReadString())}
		reader.ReadInto(fingerprint.Digest[:])
		return fingerprint
	}
	return service.Message{
		ID: reader.ReadUint(), MayJoin: reader.ReadBool(),
		Fingerprints: codec.ReadList(reader, reader.Len(), readFingerprint), Records: reader.ReadRest(),
	}
}

func (p *Pipeline) sendRequests(leader string, message service.Message) {
	if leader == p.options.NodeName {
		p.receiveRequests(leader, message)
	} else {
		p.options.Send(leader, encodeRequestsHeader(message), message.Records)
	}
}

func (p *Pipeline) sendInquiry(leader string, ids []uint64) {
	p.sendMessage(leader, codec.AppendList([]byte{messageInquiry}, ids, codec.AppendUint))
}

func (p *Pipeline) sendReceipt(node string, receipt service.Receipt) {
	encoded := codec.AppendList([]byte{messageReceipt}, receipt.MessageIDs, codec.AppendUint)
	p.sendMessage(node, codec.AppendUint(encoded, receipt.LogIndex))
}

// sendMessage passes message to Receive on node, which may be this one.
func (p *Pipeline) sendMessage(node string, message []byte) {
	if node == p.options.NodeName {
		p.Receive(node, message)
	} else {
		p.options.Send(node, nil, message)
	}
}

// receiveRequests queues message on the leader, or refuses it.
func (p *Pipeline) receiveRequests(from string, message service.Message) {
	isJoined := p.largeRequests.joinMessage(message)
	if message.IsOffer() {
		p.sendMessage(from, codec.AppendBool(codec.AppendUint([]byte{messageOfferResponse}, message.ID), isJoined))
	}
	if isJoined || message.IsOffer() {
		return
	}
	if message.IsTraced {
		p.stages.HandleMessage(from, message.ID, replica.IsSharedRecord(message.Records))
	}
	var isAdded bool
	if replica.IsUnresolvedRecord(message.Records) {
		isAdded = p.addUnresolvedRequests(message)
	} else {
		isAdded = p.intake.AddRequest(message.ID, p.passRetries(message.ID, message.Records))
	}
	if !isAdded {
		p.answerInquiry(from, []uint64{message.ID}) // Another queue may have taken a part of the message.
	}
}

// passRetries returns the requests of records that may wait for the quota. It passes the retries among them to the
// intake, because only the log answers those.
func (p *Pipeline) passRetries(messageID uint64, records []byte) []byte {
	if !replica.IsSharedRecord(records) || p.service.GetExcessDebt() <= 0 {
		return records
	}
	var retries []byte
	// After an error they wait like the other requests.
	_ = p.replica.Query(context.Background(), func(query *replica.Query) error {
		retries, records = replica.SplitSharedRecords(records, func(request *replica.Request) bool {
			_, isLogged := query.FindRequest(request.Key)
			return isLogged
		})
		return nil
	})
	p.intake.AddRetries(messageID, retries)
	return records
}

// getQuotaStatus implements service.Options.GetQuotaStatus.
func (p *Pipeline) getQuotaStatus(epoch uint64) time.Duration {
	if current := p.options.GetAgent(); current != nil {
		if status := current.GetStatus(); status.Epoch == epoch {
			return status.QuotaDebt
		}
	}
	return 0
}
