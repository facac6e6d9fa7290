package companylog

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/company/companylog/placement"
)

var (
	sampleConfiguration = configuration{version: 3, removals: []removal{{"b", 4}}, members: []memberRecord{
		{Member: Member{"a", "host:1"}, voterID: 1, outgoingID: 2, learnerID: 3, isLeaving: true},
	}}
	sampleEntries = []local.Entry{
		{Index: 5, Term: 2, Kind: local.EntryRecord, Data: []byte("x")},
		{Index: 6, Term: 3, Kind: local.EntryMembership, Data: []byte("y")},
	}
	samplePoint  = logPoint{position{20, 21}, 22}
	sampleHeader = bundleHeader{engineChecksum: 1, generation: 1}
)

var sampleMessages = []message{
	&engineMessage{
		local.Message{From: 1, To: 2, Kind: local.MessageAppend, Term: 3, Header: []byte{4}, Entries: sampleEntries},
		7, 8, true, [2]logPoint{samplePoint, {position{9, 10}, 11}},
	},
	&heartbeat{
		1, 2, 3, samplePoint, true, 6, 12, 13, 14, comparisonResult{statePoint{15, 16}, verdictMajority}, 17, true, true,
		7, position{8, 9}, true, 10, 11,
	},
	&heartbeatReply{1, 2, 3, 4, diskAdmitted, 5, samplePoint, 6, true, true},
	&preVoteRequest{1, 2, position{3, 4}, samplePoint, sampleConfiguration},
	&preVoteReply{1, 2, 3, 4, true, samplePoint, sampleConfiguration, position{7, 8}},
	&snapshot{1, 2, 3, samplePoint, sampleConfiguration},
	&resignation{1, handover{"b", true, 2}, "a"},
	&transferProgress{1, 2, 3},
	&voteProgress{1},
	&linkProbe{1, []byte{2}},
	&linkProbeReply{1, 2},
	&readRequest{1, 2},
	&readReply{readRequest{1, 2}, 3},
	&changeRequest{Change{ChangeRemoveNode, Member{"a", "b"}}, 1},
	&changeRefusal{Change{ChangeRemoveNode, Member{"a", "b"}}, "reason"},
	&stateReport{statePoint{1, 2}, true, false},
	&placementReport{
		placement.Report{
			Timestamp: 1, Echo: 2, InboundDelay: 10, WallTime: -3, SyncDelay: 4, ResponseDelay: 5, TimerDelay: 6,
			PeakDelay: 11, HasPenalty: true, Progress: placement.Progress{Term: 16, AppliedIndex: 17},
			Condition: placement.Condition{
				Defect: placement.DefectCutOff, IsPreferred: true, HasMissingLink: true, RequestsLargeProbes: true,
				WriteRate: 8, UsedMillicores: 7, AvailableMillicores: 12, FaultCount: 1, LoadPercent: 15,
				Routes: []placement.Route{{RoundTrip: 13, Limit: 14}},
			},
			RoundTrips: []placement.RoundTrip{{Node: "b", Duration: 9}},
		},
	},
	&entryRequest{1},
	&entryReply{samplePoint, sampleEntries, sampleConfiguration},
	&removalNotice{sampleConfiguration},
}

func TestMessagesRoundTrip(t *testing.T) {
	require.Len(t, sampleMessages, len(messageConstructors))
	decoded, err := decodeBundle(sampleHeader, encodeBundle(sampleHeader, sampleMessages))
	require.NoError(t, err)
	require.Equal(t, sampleMessages, decoded)
	_, err = decodeBundle(bundleHeader{engineChecksum: 2}, encodeBundle(sampleHeader, sampleMessages))
	require.ErrorContains(t, err, "different local engine")
}

func FuzzDecodeBundle(f *testing.F) {
	f.Add(encodeBundle(sampleHeader, []message{&stateReport{statePoint{1, 2}, false, true}}))
	for _, sample := range sampleMessages {
		f.Add(encodeBundle(sampleHeader, []message{sample}))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := decodeBundle(sampleHeader, data); err == nil {
			repeated, err := decodeBundle(sampleHeader, encodeBundle(sampleHeader, decoded))
			require.NoError(t, err)
			require.Equal(t, decoded, repeated)
			withoutGeneration := bundleHeader{engineChecksum: sampleHeader.engineChecksum}
			require.Contains(t, [][]byte{encodeBundle(sampleHeader, decoded), encodeBundle(withoutGeneration, decoded)}, data)
		}
	})
}

func TestHardStateKeepsVersion3(t *testing.T) {
	const expectedHex = "0303020104150472616674020301016106686f73743a310102030101016204141600000000000000" +
		"000000000000000000000000000000000000000000000000000000000000000000000000000000000000000205060708"
	state := savedState{
		HardState: local.HardState{Term: 1, Vote: 2}, replicaID: 3, historyID: 4, engineName: "raft", commit: samplePoint,
		configuration: sampleConfiguration, earlierHistories: []historyEnd{{5, 6}, {7, 8}},
	}
	encoded := encodeSavedState(&state)
	require.Equal(t, expectedHex, hex.EncodeToString(encoded))
	decoded, err := decodeSavedState(encoded)
	require.NoError(t, err)
	require.Equal(t, state, decoded)
}

func FuzzDecodeSavedState(f *testing.F) {
	f.Add(encodeSavedState(&savedState{replicaID: 3, commit: samplePoint, configuration: sampleConfiguration}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := decodeSavedState(data); err == nil {
			current := encodeSavedState(&decoded)
			if data[0] == savedStateVersion { // data may be of an earlier version
				require.Equal(t, data, current)
			}
			repeated, err := decodeSavedState(current)
			require.NoError(t, err)
			require.Equal(t, current, encodeSavedState(&repeated))
		}
	})
}
