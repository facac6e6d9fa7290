package receipt_test

// Like stock_test.go, this file imports nothing from this module. It follows docs/use/proofs.md,
// docs/reference/entry-format.md and docs/use/confidential-details.md.

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"
)

type stockReader struct{ data []byte }

func (r *stockReader) readFixed(length int) []byte {
	value := r.data[:length]
	r.data = r.data[length:]
	return value
}

func (r *stockReader) readUint() int64 {
	value, length := binary.Uvarint(r.data)
	r.readFixed(length)
	return int64(value)
}

func (r *stockReader) readBytes() []byte { return r.readFixed(int(r.readUint())) }

// decodeStockEntry reads a committed shared transaction of contract.
func decodeStockEntry(t *testing.T, data []byte, contract string) (sender, payload, output []byte) {
	reader := stockReader{data}
	require.Equal(t, []byte{3}, reader.readFixed(1))
	sender = reader.readBytes()
	reader.readUint()
	require.Equal(t, contract, string(reader.readBytes()))
	payload = reader.readBytes()
	require.Empty(t, reader.readBytes())
	return sender, payload, reader.readBytes()
}

func computeStockMAC(key []byte, parts ...[]byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(slices.Concat(parts...))
	return mac.Sum(nil)
}

func TestStockLibrariesVerifyCompletenessAndDisclosedDetails(t *testing.T) {
	genesis, err := os.ReadFile("testdata/version2/genesis.json")
	require.NoError(t, err)
	document, err := os.ReadFile("testdata/version2/history.json")
	require.NoError(t, err)
	var proved struct {
		Checkpoint string
		Entries    []stockEntry
		State      struct {
			Commitment stockEntry
			PageIndex  int64 `json:"page_index"`
			Page       []byte
			Proof      tlog.RecordProof
		}
	}
	require.NoError(t, json.Unmarshal(document, &proved))
	var compact bytes.Buffer
	require.NoError(t, json.Compact(&compact, genesis))
	id, state := sha256.Sum256(compact.Bytes()), proved.State
	origin := fmt.Sprintf("nerova/v1/%x", id)
	verifyWithStockLibraries(t, origin, genesis, proved.Checkpoint, append(proved.Entries, state.Commitment)...)

	var lastIndex int64
	for _, entry := range proved.Entries {
		_, _, output := decodeStockEntry(t, entry.Data, "custody")
		reader := stockReader{output[1:]}
		reader.readUint()
		require.Equal(t, lastIndex, reader.readUint())
		lastIndex = entry.Index
	}

	_, payload, output := decodeStockEntry(t, state.Commitment.Data, "commitment")
	claim := stockReader{payload}
	require.Equal(t, []byte{1, 1, 1}, slices.Concat(output, claim.readFixed(2)))
	claim.readUint()
	claim.readUint()
	pageCount, root := (claim.readUint()+63)/64, tlog.Hash(claim.readFixed(32))
	require.NoError(t, tlog.CheckRecord(state.Proof, pageCount, root, state.PageIndex, tlog.RecordHash(state.Page)))
	var lastIndexes []int64
	for row := range slices.Chunk(state.Page[32:], 12) {
		lastIndexes = append(lastIndexes, int64(binary.BigEndian.Uint64(row)>>16))
	}
	require.Contains(t, lastIndexes, lastIndex)

	checkStockDisclosure(t, id[:], proved.Entries[1])
}

// checkStockDisclosure opens a discharge of CSQU3054383 to port1, with seal 0047 in NLRTM, that carries its grant.
func checkStockDisclosure(t *testing.T, id []byte, entry stockEntry) {
	sender, payload, _ := decodeStockEntry(t, entry.Data, "custody")
	reader := stockReader{payload}
	require.Equal(t, []byte{2, 2, 0b1011, 0b100_0011}, reader.readFixed(4))
	reader.readUint()
	require.EqualValues(t, 2*120, reader.readUint())
	require.Equal(t, "port1", string(reader.readBytes()))
	require.Len(t, reader.readBytes(), len("\x02\x08carrier1\x05port1")+2*80)
	require.Equal(t, []byte{1, 0x0b, 0x1e, 0x7f, 0x64, 0x1e}, reader.readFixed(6))

	header := slices.Concat(id, []byte{byte(len(sender))}, sender, payload[:len(payload)-len(reader.data)])
	reader.readFixed(8)
	tag := reader.readFixed(24)
	block, err := aes.NewCipher(computeStockMAC(entry.DetailsKey, []byte{2}))
	require.NoError(t, err)
	details := make([]byte, len(reader.data))
	cipher.NewCTR(block, tag[:16]).XORKeyStream(details, reader.data)
	prefix := binary.BigEndian.AppendUint32([]byte{1}, uint32(len(header)))
	require.Equal(t, tag, computeStockMAC(entry.DetailsKey, prefix, header, details)[:24])
	expected := append(binary.AppendUvarint([]byte{0b110, 1}, 20095), "\x0aNLRTM\x00\x00\x00\x00\x00"...)
	require.Equal(t, expected, details)
}
