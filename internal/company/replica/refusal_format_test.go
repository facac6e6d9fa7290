package replica_test

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/company/replica"
)

func TestRefusalRowsKeepTheirFormat(t *testing.T) {
	h := newDeferringHarness(t, consortium.RuleVersion2)
	encodeWithDigest := func(digest string, isFinal bool) []byte {
		return replica.Refusal{
			Key: replica.NewRequestKey("id"), Digest: replica.RequestDigest([]byte(digest)), Reason: "why", IsFinal: isFinal,
		}.EncodeRecord()
	}
	const first, dropped = "first digest....", "dropped digest.."
	h.apply(encodeWithDigest(first, true), encodeWithDigest(dropped, false), encodeWithDigest(dropped, true))
	rows := h.readRows()
	maps.DeleteFunc(rows, func(key, _ string) bool { return key[0] != 'f' })
	require.Equal(t, map[string]string{
		"f\x03rid":           "\x00\x03rid" + first + "\x03why\x01",
		"f\x03rid" + dropped: "\x01\x03rid" + dropped + "\x03why\x01",
		"f\x03rid\x00":       "\x02\x03rid" + dropped + "\x03why\x01",
	}, rows)
}
