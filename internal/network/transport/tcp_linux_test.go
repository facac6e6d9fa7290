package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/network/pki/pkitest"
)

func TestLinkUsesTheConfiguredCongestionControl(t *testing.T) {
	// Linux allows Reno to every process.
	carrier, _ := startLinkPair(t, nil, func(options *Options) { options.CongestionControl = "reno" })
	require.Equal(t, "reno", carrier.link.GetStatus("port1").CongestionControl)

	options := newTestNode(t, pkitest.NewAuthority(t, "port1"), "node1").options
	defer options.Listener.Close()
	options.CongestionControl = "unknown"
	require.ErrorContains(t, NewLink(options).Run(t.Context()), `link_congestion_control is "unknown"`)
}
