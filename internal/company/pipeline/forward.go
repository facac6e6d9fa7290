package pipeline

import (
	"context"
	"time"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/company/replica"
)

// A message between the pipelines of a company starts with one of these bytes.
const (
	// messageRequests is followed by a message of service.Dispatch.
	messageRequests byte = iota + 1
	// messageCertified is followed by the uvarint argument of AnnounceCertificate.
	messageCertified
)

// Receive takes a message of another node's Options.Send, and keeps it. It ignores a malformed one.
func (p *Pipeline) Receive(from string, message []byte) {
	switch reader := codec.NewReader(message); reader.ReadUint8() {
	case messageRequests:
		records := reader.ReadRest()
		p.options.Log.NotifyClientActivity(from)
		p.service.HandleForwarded(from, records)
		p.addRequests(records)
	case messageCertified:
		p.service.HandleCertified(reader.ReadUint())
	}
}

// HandleConnected reports a new connection to the node called peer.
func (p *Pipeline) HandleConnected(peer string) { p.service.HandleConnected(peer) }

// AnnounceCertificate passes the agent's certified size to the services whose clients wait for it.
func (p *Pipeline) AnnounceCertificate(sharedSize uint64) {
	for _, peer := range p.service.HandleCertified(sharedSize) {
		p.options.Send(peer, codec.AppendUint([]byte{messageCertified}, sharedSize), nil)
	}
}

func (p *Pipeline) sendRequests(leader string, records []byte) {
	if leader == p.options.NodeName {
		p.addRequests(records)
	} else {
		p.options.Send(leader, []byte{messageRequests}, records)
	}
}

// addRequests takes a message of service.Dispatch on the leader.
func (p *Pipeline) addRequests(records []byte) {
	if replica.IsUnresolvedRecord(records) {
		p.replica.AddUnresolvedRecords(records)
		p.options.WakeSharedLane()
	} else {
		p.intake.AddRequest(p.passRetries(records))
	}
}

// passRetries returns the requests of records that may wait for the quota. It passes the retries among them to the
// intake, because only the log answers those.
func (p *Pipeline) passRetries(records []byte) []byte {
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
	p.intake.AddRetries(retries)
	return records
}

// getQuotaStatus implements service.Options.GetQuotaStatus.
func (p *Pipeline) getQuotaStatus(epoch uint64) (debt time.Duration, isByteQuotaBinding bool) {
	if current := p.options.GetAgent(); current != nil {
		if status := current.GetStatus(); status.Epoch == epoch {
			return status.QuotaDebt, status.IsByteQuotaBinding
		}
	}
	return 0, false
}
