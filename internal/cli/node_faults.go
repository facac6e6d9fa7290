package cli

import (
	"context"
	"log/slog"
	"time"

	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/company/injection"
	"github.com/nerova-freight/ledger/internal/network/transport"
	"github.com/nerova-freight/ledger/internal/testing/fault"
	"github.com/nerova-freight/ledger/internal/testing/fault/byzantine"
)

// nodeFaults implements injection.Faults.
type nodeFaults struct{ *fault.Injector }

func (f nodeFaults) NewInterceptor() agent.Interceptor { return byzantine.New(f.GetByzantine) }

func (f nodeFaults) WrapSession(participant string, session transport.ParticipantSession) transport.ParticipantSession {
	return censoredSession{session, f.Injector, participant}
}

type censoredSession struct {
	transport.ParticipantSession
	injector    *fault.Injector
	participant string
}

func (s censoredSession) Receive(frame []byte) time.Duration {
	return s.ParticipantSession.Receive(byzantine.CensorFrame(s.injector.GetByzantine(), s.participant, frame))
}

func startNodeFaults(ctx context.Context, configFile string, logger *slog.Logger) (injection.Faults, error) {
	injector, err := fault.Start(ctx, configFile, logger)
	if err != nil {
		return nil, err
	}
	return nodeFaults{injector}, nil
}
