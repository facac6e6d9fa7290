package receipt_test

import (
	"bytes"
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/receipt"
	"github.com/nerova-freight/ledger/test/slowtest"
)

// The files in testdata were written by a cluster of four companies, with
// `nerova receipt get`. Every later version must verify them. old.json is from
// epoch 0; the others are from epoch 1, after carrier1 rotated its key.
// The history is a registration, a remark and two handoffs.
var receiptNames = []string{"old", "entry", "history", "private"}

func readTestFile(t testing.TB, name string) []byte {
	data, err := os.ReadFile("testdata/" + name + ".json")
	require.NoError(t, err)
	return bytes.TrimSpace(data)
}

func parseTestReceipt(t *testing.T, name string) *receipt.Receipt {
	parsed, err := receipt.Parse(readTestFile(t, name))
	require.NoError(t, err)
	return parsed
}

func TestVerifyReturnsWhatIsProved(t *testing.T) {
	results := map[string]*receipt.Verified{}
	for _, name := range receiptNames {
		var indented bytes.Buffer
		require.NoError(t, json.Indent(&indented, readTestFile(t, name), "", "\t"))
		verified, err := receipt.Verify(readTestFile(t, "genesis"), indented.Bytes())
		require.NoError(t, err, name)
		require.Len(t, verified.Signers, 3)
		results[name] = verified
	}
	require.Equal(t, results["old"].Entries, results["entry"].Entries)
	require.EqualValues(t, 1, results["entry"].Checkpoint.Epoch)
	require.Equal(t, "CSQU3054383", results["history"].Container)
	require.Len(t, results["history"].Entries, 4)
	private := results["private"].Private
	require.Equal(t, "carrier1", private.Origin)
	require.Equal(t, ledger.KindPrivate, private.Kind)
	require.Contains(t, string(private.Transaction.Payload), "for the auditor")
}

func TestHolderChangesVerifyWithoutTheRemark(t *testing.T) {
	holders := parseTestReceipt(t, "history")
	holders.Container, holders.HoldersOf, holders.Entries = "", holders.Container, slices.Delete(holders.Entries, 1, 2)
	verified, err := receipt.Verify(readTestFile(t, "genesis"), holders.Encode())
	require.NoError(t, err)
	require.Equal(t, "CSQU3054383", verified.HoldersOf)
	require.Len(t, verified.Entries, 3)
}

func TestAnyChangedByteIsRejected(t *testing.T) {
	slowtest.SkipIfShort(t)
	genesis := readTestFile(t, "genesis")
	for _, name := range []string{"history", "private"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			document := readTestFile(t, name)
			for offset := range document {
				// The low bit reaches unused base64 bits, and 0x20 changes letter case.
				for _, mask := range []byte{0x01, 0x20} {
					document[offset] ^= mask
					_, err := receipt.Verify(genesis, document)
					require.Error(t, err, "offset %d, mask %#x", offset, mask)
					document[offset] ^= mask
				}
			}
		})
	}
}

func dropLastLine(text string) (rest, line string) {
	start := strings.LastIndex(text[:len(text)-1], "\n") + 1
	return text[:start], text[start:]
}

func TestEditedReceiptsAreRejected(t *testing.T) {
	for _, test := range []struct {
		name, expected string
		edit           func(*receipt.Receipt)
	}{
		{"history", "history is incomplete", func(r *receipt.Receipt) { r.Entries = r.Entries[1:] }},
		{"history", "history is incomplete", func(r *receipt.Receipt) { r.Entries = slices.Delete(r.Entries, 1, 2) }},
		{"history", "history is incomplete", func(r *receipt.Receipt) { r.Entries = append(r.Entries, r.Entries[3]) }},
		{"history", "not about container", func(r *receipt.Receipt) { r.Container = "MSKU0000000" }},
		{"history", "one entry or one container", func(r *receipt.Receipt) { r.Container = "" }},
		{"history", "one entry or one container", func(r *receipt.Receipt) { r.HoldersOf = r.Container }},
		{"history", "history is incomplete", func(r *receipt.Receipt) {
			r.Container, r.HoldersOf, r.Entries = "", r.Container, slices.Delete(r.Entries, 1, 3)
		}},
		{"history", "is no holder change", func(r *receipt.Receipt) { r.Container, r.HoldersOf = "", r.Container }},
		{"entry", "has 0 entries", func(r *receipt.Receipt) { r.Entries = nil }},
		{"entry", "not in a tree", func(r *receipt.Receipt) { r.Entries[0].Index = 1 << 63 }},
		{"entry", "checkpoint", func(r *receipt.Receipt) { r.Epochs = nil }},
		{"entry", "end of epoch 1", func(r *receipt.Receipt) { r.Epochs = append(r.Epochs, r.Epochs[0]) }},
		{"entry", "not the configuration that ends", func(r *receipt.Receipt) {
			old := parseTestReceipt(t, "old")
			r.Epochs[0] = receipt.EpochChange{Checkpoint: old.Checkpoint, Entry: old.Entries[0]}
		}},
		{"entry", "has 2 signatures", func(r *receipt.Receipt) { r.Checkpoint, _ = dropLastLine(r.Checkpoint) }},
		{"entry", "repeated", func(r *receipt.Receipt) {
			rest, _ := dropLastLine(r.Checkpoint)
			_, line := dropLastLine(rest)
			r.Checkpoint = rest + line
		}},
		{"private", "does not hold that anchor", func(r *receipt.Receipt) { r.Private.Company = "carrier2" }},
		{"private", "leaf salt has 15 bytes", func(r *receipt.Receipt) {
			r.Private.Entry.Data = slices.Concat(r.Private.LeafSalt[15:], r.Private.Entry.Data)
			r.Private.LeafSalt = r.Private.LeafSalt[:15]
		}},
	} {
		edited := parseTestReceipt(t, test.name)
		test.edit(edited)
		_, err := receipt.Verify(readTestFile(t, "genesis"), edited.Encode())
		require.ErrorContains(t, err, test.expected)
	}
}

// A reader, or a parser that keeps a field's first value, would see another container.
func TestRepeatedFieldIsRejected(t *testing.T) {
	document := append([]byte(`{"container":"MSKU0000000",`), parseTestReceipt(t, "history").Encode()[1:]...)
	_, err := receipt.Verify(readTestFile(t, "genesis"), document)
	require.ErrorContains(t, err, `duplicate field "container"`)
}

func TestAnotherGenesisFileIsRejected(t *testing.T) {
	_, err := receipt.Verify(consortiumtest.New("pbft", 4, 1).Config.Encode(), readTestFile(t, "old"))
	require.ErrorContains(t, err, "not signed by the members")
	sameKeys := bytes.Replace(readTestFile(t, "genesis"), []byte(`"pbft"`), []byte(`"fastbft"`), 1)
	_, err = receipt.Verify(sameKeys, readTestFile(t, "old"))
	require.ErrorContains(t, err, "not a checkpoint of consortium")
	_, err = receipt.Verify(readTestFile(t, "old"), readTestFile(t, "genesis"))
	require.ErrorContains(t, err, "genesis file")
}

func FuzzVerify(f *testing.F) {
	genesis := readTestFile(f, "genesis")
	for _, name := range receiptNames {
		f.Add(readTestFile(f, name))
	}
	f.Fuzz(func(t *testing.T, document []byte) {
		if verified, err := receipt.Verify(genesis, document); err == nil {
			require.GreaterOrEqual(t, len(verified.Signers), 3)
			require.NotEmpty(t, verified.Entries)
		}
	})
}
