// Package injection defines the points at which faults enter a node. The command line supplies the implementation, so
// a program that imports only the node does not contain the code that forges votes.
package injection

import (
	"context"
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/network/transport"
)

// Faults acts on one node.
type Faults interface {
	transport.Faults
	// WrapFS returns a file system on which the disk faults apply.
	WrapFS(fs vfs.FS) vfs.FS
	// NewInterceptor returns the interceptor for the agent of one leadership term.
	NewInterceptor() agent.Interceptor
	// SkipsActivation reports that the node must propose no activation record.
	SkipsActivation() bool
	// WrapSession returns what handles the frames of a connection of participant in place of session.
	WrapSession(participant string, session transport.ParticipantSession) transport.ParticipantSession
}

// Starter returns the faults of the node that configFile configures, and keeps them current until ctx ends.
type Starter func(ctx context.Context, configFile string, logger *slog.Logger) (Faults, error)

type starterKey struct{}

// WithStarter returns a context in which Start calls starter. The context carries it because the options of a node are
// public, and cannot name internal types.
func WithStarter(ctx context.Context, starter Starter) context.Context {
	return context.WithValue(ctx, starterKey{}, starter)
}

// Start calls the Starter of ctx, and fails if there is none.
func Start(ctx context.Context, configFile string, logger *slog.Logger) (Faults, error) {
	starter, isSet := ctx.Value(starterKey{}).(Starter)
	if !isSet {
		return nil, errors.New("EnableFaultInjection is set, but only a node that command.Main starts can inject faults")
	}
	return starter(ctx, configFile, logger)
}
