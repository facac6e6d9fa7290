package receipt_test

// This file imports nothing from this module, to show that stock libraries
// verify a receipt.

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"
)

type stockEntry struct {
	Index      int64
	Data       []byte
	Proof      tlog.RecordProof
	DetailsKey []byte `json:"details_key"`
}

// verifyWithStockLibraries checks entries against a checkpoint that the members
// of configuration signed, and returns the tree's size.
func verifyWithStockLibraries(
	t *testing.T, origin string, configuration []byte, checkpoint string, entries ...stockEntry,
) int64 {
	var config struct {
		FaultCount int `json:"fault_count"`
		Members    []struct {
			Name       string
			SigningKey ed25519.PublicKey `json:"signing_key"`
		}
	}
	require.NoError(t, json.Unmarshal(configuration, &config))
	var verifiers []note.Verifier
	for _, member := range config.Members {
		key, err := note.NewEd25519VerifierKey(member.Name, member.SigningKey)
		require.NoError(t, err)
		verifier, err := note.NewVerifier(key)
		require.NoError(t, err)
		verifiers = append(verifiers, verifier)
	}
	opened, err := note.Open([]byte(checkpoint), note.VerifierList(verifiers...))
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(opened.Sigs), len(config.Members)-config.FaultCount)

	lines := strings.Split(opened.Text, "\n")
	require.Equal(t, origin, lines[0])
	size, err := strconv.ParseInt(lines[1], 10, 64)
	require.NoError(t, err)
	root, err := tlog.ParseHash(lines[2])
	require.NoError(t, err)
	for _, entry := range entries {
		require.NoError(t, tlog.CheckRecord(entry.Proof, size, root, entry.Index, tlog.RecordHash(entry.Data)))
	}
	return size
}

func TestStockLibrariesVerifyAReceiptAcrossEpochs(t *testing.T) {
	configuration, err := os.ReadFile("testdata/genesis.json")
	require.NoError(t, err)
	document, err := os.ReadFile("testdata/history.json")
	require.NoError(t, err)
	var proved struct {
		Epochs []struct {
			Checkpoint string
			Entry      stockEntry
		}
		Checkpoint string
		Entries    []stockEntry
	}
	require.NoError(t, json.Unmarshal(document, &proved))
	require.Len(t, proved.Epochs, 1)
	require.Len(t, proved.Entries, 4)

	var compact bytes.Buffer
	require.NoError(t, json.Compact(&compact, configuration))
	origin := fmt.Sprintf("nerova/v1/%x", sha256.Sum256(compact.Bytes()))
	for _, change := range proved.Epochs {
		size := verifyWithStockLibraries(t, origin, configuration, change.Checkpoint, change.Entry)
		require.Equal(t, size-1, change.Entry.Index)
		require.EqualValues(t, 1, change.Entry.Data[0], "the kind of a configuration entry")
		configuration = change.Entry.Data[1:]
	}
	verifyWithStockLibraries(t, origin, configuration, proved.Checkpoint, proved.Entries...)
	require.Contains(t, string(proved.Entries[3].Data), "CSQU3054383")
}
