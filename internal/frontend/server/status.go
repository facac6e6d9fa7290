package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/evidence"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/preparation"
)

// A status reports the latency of the last latencySampleCount requests within latencyWindow.
const (
	latencySampleCount = 2048
	latencyWindow      = time.Minute
)

const evidenceTimeout = 500 * time.Millisecond

// latencyRecorder is a ring of request latencies.
type latencyRecorder struct {
	mutex     sync.Mutex
	nextIndex int
	samples   [latencySampleCount]struct {
		unixMilli int64
		latency   time.Duration
	}
}

func (r *latencyRecorder) record(now time.Time, latency time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.samples[r.nextIndex].unixMilli, r.samples[r.nextIndex].latency = now.UnixMilli(), latency
	r.nextIndex = (r.nextIndex + 1) % latencySampleCount
}

func (r *latencyRecorder) summarize(now time.Time) *nerovav1.Latency {
	var milliseconds []float64
	oldest := now.Add(-latencyWindow).UnixMilli()
	r.mutex.Lock()
	for _, sample := range &r.samples {
		if sample.unixMilli >= oldest {
			milliseconds = append(milliseconds, float64(sample.latency.Microseconds())/1000)
		}
	}
	r.mutex.Unlock()
	summary := &nerovav1.Latency{RequestCount: uint64(len(milliseconds))}
	if slices.Sort(milliseconds); len(milliseconds) > 0 {
		summary.P50Ms, summary.P99Ms = milliseconds[len(milliseconds)/2], milliseconds[len(milliseconds)*99/100]
	}
	return summary
}

// GetStatus implements nerovav1.LedgerServer.
func (a *ledgerAPI) GetStatus(ctx context.Context, _ *nerovav1.GetStatusRequest) (*nerovav1.NodeStatus, error) {
	if err := getCredential(ctx).checkOperation(token.LevelRead, token.ReadStatus); err != nil {
		return nil, err
	}
	progress, now := a.service.GetProgress(), time.Now()
	config := progress.Keyring.Config
	nodeStatus := &nerovav1.NodeStatus{
		Company:        progress.Company,
		Node:           a.options.NodeName,
		Leader:         a.options.GetLeader(),
		ConsortiumId:   progress.Keyring.ID.String(),
		Epoch:          config.Epoch,
		Time:           timestamppb.New(now),
		PrivateLatency: a.latencies[contract.Private].summarize(now),
		SharedLatency:  a.latencies[contract.Shared].summarize(now),
	}
	for _, member := range config.Members {
		nodeStatus.Companies = append(nodeStatus.Companies, &nerovav1.CompanyStatus{Name: member.Name})
	}
	// A node that does not serve may be behind what it once acknowledged, so it shows no position.
	err := a.service.Query(ctx, service.Consistency{}, func(query *replica.Query) error {
		served := new(query.GetProgress()) // progress may be from before the node served.
		nodeStatus.Serving, nodeStatus.Position = true, formatEndPosition(served)
		nodeStatus.PrivateSize, nodeStatus.SharedSize = served.PrivateSize, served.Applied.Size
		nodeStatus.CertifiedSize = a.service.GetCertifiedSize(served)
		return nil
	})
	if err != nil {
		nodeStatus.StallReason = err.Error()
	}
	a.addEvidence(ctx, nodeStatus.Companies)
	if warning := a.preparer.GetDisclosureBacklog().Warning; warning != "" {
		nodeStatus.Warnings = append(nodeStatus.Warnings, warning)
	}
	if a.options.CompleteStatus != nil {
		a.options.CompleteStatus(ctx, nodeStatus)
	}
	return nodeStatus, nil
}

// GetDisclosureBacklog describes the disclosures that the company has yet to send.
func (s *Server) GetDisclosureBacklog() preparation.DisclosureBacklog {
	return s.api.preparer.GetDisclosureBacklog()
}

// addEvidence marks the companies that the shared chain holds evidence against, if the shared lane answers.
func (a *ledgerAPI) addEvidence(ctx context.Context, companies []*nerovav1.CompanyStatus) {
	ctx, cancel := context.WithTimeout(ctx, evidenceTimeout)
	defer cancel()
	// The stall reason reports why the shared state is unreadable.
	_ = a.service.Query(ctx, service.Consistency{}, func(query *replica.Query) error {
		config := query.GetProgress().Keyring.Config
		for _, company := range companies {
			company.ProvenDishonest = evidence.IsRecorded(query.GetState(evidence.Name), config, company.Name)
		}
		return nil
	})
}
