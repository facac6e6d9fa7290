package agentlog_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
)

func makeFragments(fill byte) (record []byte, fragments [][]byte) {
	block := global.NewBlock(1, bytes.Repeat([]byte{fill}, 300))
	record = (&agentlog.Record{Barrier: 1, Sequence: 1, Blocks: []global.Block{block}}).Encode()
	for fragmenter := agentlog.NewFragmenter(record); fragmenter.HasFragment(); {
		fragments = append(fragments, fragmenter.TakeFragment(100))
	}
	return record, fragments
}

// assembleRecords stores and reloads the state after each fragment.
func assembleRecords(t *testing.T, fragments [][]byte) (records [][]byte) {
	state := agentlog.NewState()
	for _, fragment := range fragments {
		record, err := state.AssembleRecord(fragment)
		require.NoError(t, err)
		if record != nil {
			records = append(records, record.Encode())
		}
		require.Empty(t, state.ListWrites(), "the engine must not see an incomplete record")
		state = agentlog.ReadState(codec.NewReader(agentlog.AppendState(nil, state)))
	}
	return records
}

func TestFragmentsGiveTheirRecordOrNone(t *testing.T) {
	record, fragments := makeFragments(1)
	_, otherFragments := makeFragments(2)
	require.Len(t, fragments, 4)
	require.Equal(t, [][]byte{record}, assembleRecords(t, fragments))
	for index := range fragments {
		incomplete := slices.Concat(fragments[:index], fragments[index+1:])
		require.Empty(t, assembleRecords(t, incomplete))
		require.Equal(t, [][]byte{record}, assembleRecords(t, slices.Concat(incomplete, fragments)))
		if index > 0 {
			require.Empty(t, assembleRecords(t, slices.Concat(fragments[:index], otherFragments[index:])))
		}
	}
}
