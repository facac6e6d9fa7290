package node

import (
	"context"
	"fmt"
	"net"
)

// listeners holds the sockets of the configuration's listen table.
type listeners struct{ clientGRPC, clientHTTP, company, consortium net.Listener }

func (l *listeners) openAll(ctx context.Context, s *settings) error {
	addresses := s.config.Listen
	for _, listener := range []struct {
		field, address string
		target         *net.Listener
	}{
		{"client_grpc", addresses.ClientGRPC, &l.clientGRPC},
		{"client_http", addresses.ClientHTTP, &l.clientHTTP},
		{"company", addresses.Company, &l.company},
		{"consortium", addresses.Consortium, &l.consortium},
	} {
		var err error
		*listener.target, err = s.openListener(ctx, listener.field, listener.address)
		if err != nil {
			return err
		}
	}
	return nil
}

// openListener listens on address, which is the value of field in the configuration's listen table.
func (s *settings) openListener(ctx context.Context, field, address string) (net.Listener, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%s: listen.%s: %w", s.config.File, field, err)
	}
	return listener, nil
}

func (l *listeners) closeAll() {
	for _, listener := range []net.Listener{l.clientGRPC, l.clientHTTP, l.company, l.consortium} {
		if listener != nil {
			_ = listener.Close() // A part that ran has closed it already.
		}
	}
}
