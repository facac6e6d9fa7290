package transport

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/network/identity"
)

func TestLogLineOfADerivedEndpointNamesOnlyItsProtocol(t *testing.T) {
	var output strings.Builder
	options := Options{Logger: slog.New(slog.NewTextHandler(&output, nil))}
	link := newEndpoint(options, identity.Identity{}, endpointRole{protocol: linkProtocol})
	newRecoveryQueryEndpoint(link.Options, nil).Logger.Info("refused")
	require.Contains(t, output.String(), "msg=refused transport="+recoveryQueryProtocol+"\n")
}
