// Package peercalltest connects the peer calls of a test in memory.
package peercalltest

import (
	"context"
	"fmt"
	"net"
	"sync"

	"github.com/nerova-freight/ledger/internal/network/peercall"
)

// Network holds the handlers of all peers. Its zero value has none.
type Network struct{ handlers sync.Map }

// NewEndpoint returns the network as the peer called name uses it.
func (n *Network) NewEndpoint(name string) peercall.Network { return endpoint{n, name} }

type endpoint struct {
	network *Network
	name    string
}

func (e endpoint) HandleStream(service string, handler func(string, net.Conn)) {
	e.network.handlers.Store([2]string{e.name, service}, handler)
}

func (e endpoint) DialStream(_ context.Context, peer, service string) (net.Conn, error) {
	handler, found := e.network.handlers.Load([2]string{peer, service})
	if !found {
		return nil, fmt.Errorf("peer %q does not serve %q", peer, service)
	}
	callerEnd, calleeEnd := net.Pipe()
	go func() {
		defer calleeEnd.Close()
		handler.(func(string, net.Conn))(e.name, calleeEnd)
	}()
	return callerEnd, nil
}
