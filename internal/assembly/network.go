package assembly

import (
	"context"
	"net"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/company/catchup"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/network/transport"
	"github.com/nerova-freight/ledger/internal/snapshot/join"
	"github.com/nerova-freight/ledger/internal/storage"
)

// GetTransportOptions returns options that are enough to dial streams, on a mesh or on a link.
func (s *Settings) GetTransportOptions(credentials *pki.Credentials) transport.Options {
	return transport.Options{
		Credentials: credentials, Consortium: s.Genesis.ComputeID(), Secret: s.Secret, Logger: s.Logger,
	}
}

// NewDialOnlyMesh returns a mesh to the configured peers, for a command that runs none.
func (s *Settings) NewDialOnlyMesh() (*transport.Mesh, error) {
	credentials, err := s.Config.LoadCredentials(s.Logger)
	if err != nil {
		return nil, err
	}
	mesh := transport.NewMesh(s.GetTransportOptions(credentials))
	mesh.SetPeers(s.Config.GetPeerAddresses())
	return mesh, nil
}

// NewCatchupClient returns a client that copies a peer's ledger to directory.
func (s *Settings) NewCatchupClient(mesh *transport.Mesh, directory string, options storage.Options) *catchup.Client {
	return catchup.NewClient(catchup.Options{
		FS: s.FS, Directory: directory, Storage: options, GetIndex: replica.GetFlushedIndex,
		BytesPerSecond: int64(s.Config.Storage.TransferRate), Logger: s.Logger,
		Dial: func(ctx context.Context, peer string) (net.Conn, error) {
			return mesh.DialStream(ctx, peer, catchup.ServiceName)
		},
	})
}

// NewDialOnlySources returns the members of config as sources for a command that runs no link.
func (s *Settings) NewDialOnlySources(config *consortium.Config) (join.Sources, error) {
	credentials, err := s.Config.LoadCredentials(s.Logger)
	if err != nil {
		return join.Sources{}, err
	}
	link := transport.NewLink(s.GetTransportOptions(credentials))
	link.SetMembers(config.Members)
	stopped, stop := context.WithCancel(context.Background())
	stop() // The dialer then keeps no connections.
	dialer := transport.NewRelayDialer(stopped, s.GetTransportOptions(credentials))
	dialer.SetVoters(config.Members)
	dialStream := func(ctx context.Context, company, service string) (net.Conn, error) {
		// Only the sources know whether the company is a participant.
		if stream, err := dialer.DialStream(ctx, company, service); err == nil {
			return stream, nil
		}
		return link.DialStream(ctx, company, "", service)
	}
	return join.NewMemberSources(s.Config.Company, dialStream, func() *consortium.Config { return config }), nil
}
