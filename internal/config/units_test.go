package config_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/config"
)

func TestByteSizeIsReadAsItIsWritten(t *testing.T) {
	var decoded config.ByteSize
	encoded, err := json.Marshal(config.ByteSize(38<<20 + 1))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &decoded))
	require.EqualValues(t, 38<<20+1, decoded)
}
