package custody

import (
	"errors"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/ledger"
)

// newMovementHistory returns a container whose history is entryCount movements with a proof of proofBytes each.
func newMovementHistory(t *testing.T, entryCount uint64, proofBytes int) (*HistoryReader, *Container) {
	const number = "CSQU3054383"
	payload, err := Operation{Kind: KindMovement, Container: number, Proof: make([]byte, proofBytes)}.Encode()
	require.NoError(t, err)
	reader := &HistoryReader{Clock: Clock{Config: consortiumtest.New("test", 4, 1).Config}}
	reader.ReadEntry = func(index uint64) (ledger.Entry, error) {
		output := Output{Action: ActionMoved, Holder: "company0", PreviousIndex: index - 1}
		return ledger.Entry{
			Kind: ledger.KindShared, Transaction: ledger.Transaction{Contract: Name, Payload: payload},
			Outcome: ledger.Outcome{Output: appendOutput(nil, &output)},
		}, nil
	}
	return reader, &Container{Number: number, LastIndex: entryCount}
}

func TestLongProjectionReservesItsMemoryAndStopsAtARefusal(t *testing.T) {
	reservedBytes, limitBytes, refusal := 0, math.MaxInt, errors.New("no memory")
	reserve := func(byteCount int) error {
		if reservedBytes = byteCount; reservedBytes > limitBytes {
			return refusal
		}
		return nil
	}
	reader, container := newMovementHistory(t, 10_000, 0)
	reader.ReserveMemory = reserve
	_, err := reader.ReadProjection(container, container.LastIndex-100)
	require.NoError(t, err)
	require.Zero(t, reservedBytes)
	_, err = reader.ReadProjection(container, 1)
	require.NoError(t, err)
	require.Greater(t, reservedBytes, 10_000*projectedEntryBytes-reservationBytes)

	reservedBytes, limitBytes = 0, 1<<20
	_, err = reader.ReadProjection(container, 1)
	require.ErrorIs(t, err, refusal)
	require.Less(t, reservedBytes, 2<<20)
}

func TestProjectionOfLargeEntriesEndsAtItsByteLimit(t *testing.T) {
	reader, container := newMovementHistory(t, 2000, 60_000)
	_, err := reader.ReadProjection(container, 1000)
	require.NoError(t, err)
	_, err = reader.ReadProjection(container, 1)
	require.ErrorIs(t, err, ErrHistoryTooLong)
}
