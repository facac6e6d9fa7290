package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
)

func TestResultOfAPrivateWriteShortensTheSendDelay(t *testing.T) {
	current := &connection{wakeup: make(chan struct{}, 1), commitLatency: slowCommitFactor * time.Hour}
	c := &Client{options: Options{BatchInterval: time.Hour}, calls: map[uint64]*call{}}
	c.connection, c.profile = current, &Profile{}
	sendCall := func(kind laneKind) uint64 {
		c.addCallLocked(newSubmitCall("id", kind, nil, 1))
		c.hasUnsent, current.lastSendTime = true, time.Time{}
		frame, _ := c.takeFrame(current)
		return frame.calls[0].id
	}
	answerCall := func(id uint64) {
		reply := &nerovav1.Reply{
			Id:       id,
			Response: &nerovav1.Reply_Submit{Submit: &nerovav1.SubmitResponse{Status: nerovav1.Status_COMMITTED}},
		}
		require.Len(t, c.receiveFrame(current, &nerovav1.MultiplexResponse{Replies: []*nerovav1.Reply{reply}}, nil), 1)
	}
	getDelay := func() time.Duration { return c.getSendDelayLocked(current, current.lastSendTime) }

	privateID, firstSharedID, secondSharedID := sendCall(lanePrivate), sendCall(laneShared), sendCall(laneShared)
	answerCall(firstSharedID)
	require.Equal(t, time.Hour, getDelay())
	answerCall(privateID)
	require.Equal(t, time.Hour/2, getDelay())
	lastID := sendCall(laneShared)
	require.Equal(t, time.Hour, getDelay())
	answerCall(secondSharedID)
	answerCall(lastID)
	require.Zero(t, getDelay())
}

func TestSlowCommitsLengthenTheSendDelayUpToALimit(t *testing.T) {
	c := &Client{options: Options{BatchInterval: time.Millisecond}}
	for commitMillis, expectedMillis := range map[time.Duration]time.Duration{10: 1, 14: 3, 16: 4, 32: 4} {
		current := &connection{inFlightCount: 1, hasNewCommit: true, commitLatency: commitMillis * time.Millisecond}
		require.Equal(t, expectedMillis*time.Millisecond, c.getSendDelayLocked(current, current.lastSendTime))
	}
}

func TestBufferOfARepeatedBatchIsNotReused(t *testing.T) {
	c := &Client{}
	c.recycleBatch(&batch{}, &call{wasRepeated: true})
	require.Empty(t, c.lanes[lanePrivate].spareBatches)
	c.recycleBatch(&batch{}, &call{})
	require.Len(t, c.lanes[lanePrivate].spareBatches, 1)
}
