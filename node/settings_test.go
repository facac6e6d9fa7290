package node

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/assembly/assemblytest"
)

func createTestSettings(t *testing.T, nodeNames ...string) *settings {
	return &settings{Settings: assemblytest.CreateSettings(t, nodeNames...)}
}

func TestNodeDoesNotStartAfterAnInterruptedSetup(t *testing.T) {
	s := createTestSettings(t, "node1")
	require.ErrorIs(t, s.RunSetup(2, func() error { return os.ErrClosed }), os.ErrClosed)
	require.ErrorContains(t, Run(t.Context(), Options{ConfigFile: s.Config.File}), "was interrupted")
}
