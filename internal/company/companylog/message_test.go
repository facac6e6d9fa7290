package companylog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
)

var sampleConfiguration = configuration{version: 3, members: []memberRecord{
	{Member: Member{"a", "host:1"}, voterID: 1, outgoingID: 2, learnerID: 3, isLeaving: true},
}}

var sampleMessages = []message{
	&engineMessage{local.Message{From: 1, To: 2, Kind: local.MessageAppend, Term: 3, Header: []byte{4}, Entries: []local.Entry{
		{Index: 5, Term: 2, Kind: local.EntryRecord, Data: []byte("x")},
		{Index: 6, Term: 3, Kind: local.EntryMembership, Data: []byte("y")},
	}}, 7, 8, true},
	&heartbeat{1, 2, 3, position{4, 5}, true, 6, 12, 7, position{8, 9}, true, 10, 11},
	&heartbeatReply{1, 2, 3, 4, diskAdmitted, 5, true},
	&preVoteRequest{1, 2, position{3, 4}, sampleConfiguration},
	&preVoteReply{1, 2, 3, 4, true, sampleConfiguration},
	&snapshot{1, 2, 3, position{4, 5}, sampleConfiguration},
	&resignation{1, "b"},
	&readRequest{1, 2},
	&readReply{readRequest{1, 2}, 3},
	&changeRequest{Change{ChangeRemoveNode, Member{"a", "b"}}, 1},
	&changeRefusal{Change{ChangeRemoveNode, Member{"a", "b"}}, "reason"},
}

func TestMessagesRoundTrip(t *testing.T) {
	require.Len(t, sampleMessages, len(messageConstructors))
	decoded, err := decodeBundle(1, encodeBundle(1, sampleMessages))
	require.NoError(t, err)
	require.Equal(t, sampleMessages, decoded)
	_, err = decodeBundle(2, encodeBundle(1, sampleMessages))
	require.ErrorContains(t, err, "different local engine")
}

func FuzzDecodeBundle(f *testing.F) {
	for _, sample := range sampleMessages {
		f.Add(encodeBundle(1, []message{sample}))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := decodeBundle(1, data); err == nil {
			require.Equal(t, data, encodeBundle(1, decoded))
		}
	})
}

func FuzzDecodeSavedState(f *testing.F) {
	f.Add(encodeSavedState(&savedState{local.HardState{Term: 1, Vote: 2}, 3, 4, 5, "raft", sampleConfiguration}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := decodeSavedState(data); err == nil {
			require.Equal(t, data, encodeSavedState(&decoded))
		}
	})
}
