package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestEqualHandoffWithinOneSecondStatesItsVersion(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		model := containerModel{data: &dataset{config: new(NewConfig())}}
		getExpectedVersion := func(receiver, rivalReceiver int) uint64 {
			handoff := &Operation{Request: Request{Receiver: receiver}, minimumVersion: 7}
			model.setEventTimeLocked(handoff, rivalReceiver)
			require.Equal(t, time.Now().Unix()*1000, handoff.Time)
			return handoff.ExpectedVersion
		}
		require.Zero(t, getExpectedVersion(1, 2))
		require.Zero(t, getExpectedVersion(3, NoCompany))
		require.EqualValues(t, 7, getExpectedVersion(2, NoCompany))
		require.EqualValues(t, 7, getExpectedVersion(4, 1))
		time.Sleep(time.Second)
		require.Zero(t, getExpectedVersion(1, NoCompany))
	})
}
