package cli_test

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/receipt"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// custodyFixture is a consortium of carrier1, its rival carrier2, port1 and customs1.
type custodyFixture struct {
	*cluster.Cluster
	carrier, rival, port, customs companyCLI
}

func formatDaysAgo(dayCount float64) string {
	return time.Now().Add(-time.Duration(dayCount * float64(24*time.Hour))).Format(time.RFC3339)
}

// waitForEntry returns once every company has the entry of result.
func (f *custodyFixture) waitForEntry(t *testing.T, result commandResult) string {
	for _, company := range []companyCLI{f.carrier, f.rival, f.port, f.customs} {
		company.requireSuccess(t, "agreement list --minimum-position", result.Position)
	}
	return result.Position
}

// waitForDisclosures returns once every company has the automatic disclosures of the entry at position.
func (f *custodyFixture) waitForDisclosures(t *testing.T, position string) {
	position = clustertest.WaitForDisclosures(t, clustertest.NewClient(t, f.Companies[0]), position)
	f.waitForEntry(t, commandResult{Position: position})
}

func (f *custodyFixture) commit(t *testing.T, sender companyCLI, commandLine string, arguments ...string) string {
	t.Helper()
	return f.waitForEntry(t, sender.requireJSON(t, commandLine+" "+strings.Join(arguments, " ")))
}

func (f *custodyFixture) verifyReceipt(t *testing.T, document string) (string, error) {
	path := filepath.Join(t.TempDir(), "receipt.json")
	require.NoError(t, os.WriteFile(path, []byte(document), 0o600))
	return f.rival.run(t, "receipt verify --genesis", f.GetGenesisFile(), path)
}

func TestCustodyOfRealContainers(t *testing.T) {
	clustertest.RunWritableRuleVersions(t, testCustodyOfRealContainers)
}

func testCustodyOfRealContainers(t *testing.T, ruleVersion int) {
	started := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1, RuleVersion: ruleVersion})
	getCLI := func(index int) companyCLI { return companyCLI{started.Companies[index].ProfileFile} }
	f := &custodyFixture{started, getCLI(0), getCLI(1), getCLI(2), getCLI(3)}
	for serialNumber, test := range []struct {
		name string
		run  func(t *testing.T, number string)
	}{
		{"hold", f.testHold}, {"event times", f.testEventTimes}, {"corrections", f.testCorrections},
		{"receiver reports", f.testReceiverReports}, {"confidential details", f.testConfidentialDetails},
		{"history receipt", f.testHistoryReceipt}, {"page bytes", f.testPageBytes},
		{"order of prepared requests", f.testOrderOfPreparedRequests},
	} {
		t.Run(test.name, func(t *testing.T) {
			number := clustertest.FormatContainerNumber(serialNumber)
			f.commit(t, f.carrier, "container register", number)
			test.run(t, number)
		})
	}
}

func (f *custodyFixture) testHold(t *testing.T, number string) {
	f.waitForDisclosures(t, f.commit(t, f.customs, "container hold --remark narcotics", number))
	f.commit(t, f.carrier, "container handoff --to port1 --event-type DISC", number)
	output, err := f.port.run(t, "container move --event-type GTOT --outside-party Jansen", number)
	require.ErrorContains(t, err, "on_hold")
	require.NotContains(t, output+err.Error(), "narcotics")
	require.Contains(t, f.carrier.requireSuccess(t, "container show", number), "narcotics, by customs1")
	require.Contains(t, f.rival.requireSuccess(t, "container list --all --on-hold"), "[confidential], by customs1")
	second := f.commit(t, f.customs, "container hold --remark seized --scope all", number)
	f.port.requireFailure(t, "blocks every move", "container handoff --to carrier1 --event-type GTIN", number)
	release := f.commit(t, f.customs, "container release --reference", second, number)
	require.Regexp(t, second+" .* released by "+release, f.port.requireSuccess(t, "container history", number))
}

func (f *custodyFixture) testEventTimes(t *testing.T, number string) {
	discharge := "container handoff --to port1 --event-type DISC --event-time " + formatDaysAgo(3)
	f.commit(t, f.carrier, discharge, number)
	f.commit(t, f.port, "container move --outside-party Depot --event-time", formatDaysAgo(1), number)
	f.commit(t, f.port, "container move --outside-party Trucker --event-time", formatDaysAgo(2), number)
	require.Regexp(t, "outside party +Depot", f.carrier.requireSuccess(t, "container show", number))
	require.Regexp(t, "(?s)port1.*Trucker",
		f.port.requireSuccess(t, "container holder --at", formatDaysAgo(1.5), number))
	f.port.requireFailure(t, "registered after", "container holder --by-commit-time --at", formatDaysAgo(1.5), number)
	f.port.requireFailure(t, "future_event", "container move --event-time 2072-01-05T10:30Z", number)
	f.commit(t, f.port, "container handoff --to carrier1 --event-time", formatDaysAgo(0.5), number)
	f.carrier.requireFailure(t, "stale_event", discharge, number)
}

func (f *custodyFixture) testCorrections(t *testing.T, number string) {
	first := f.commit(t, f.carrier, "container handoff --to port1 --seal 0047 --location NLRTM", number)
	f.commit(t, f.port, "container move --outside-party Depot", number)
	gateOut := f.commit(t, f.port, "container move --event-type GTOT --outside-party Janssen", number)
	f.commit(t, f.port, "container correct --outside-party Jansen --reference", gateOut, number)
	require.Regexp(t, number+".*outside party: Jansen", f.carrier.requireSuccess(t, "container list --holder port1"))
	f.commit(t, f.port, "container retract --reference", gateOut, number)
	f.commit(t, f.port, "container handoff --to carrier2", number)
	reversal := f.commit(t, f.rival, "container correct --reverse", number)
	f.commit(t, f.port, "container confirm-correction --reference", reversal, number)
	require.Regexp(t, "outside party +Depot", f.port.requireSuccess(t, "container show", number))

	f.rival.requireFailure(t, "not_authorized", "container correct --company customs1 --seal 1 --reference",
		first, number)
	f.port.requireFailure(t, "not_correctable", "container retract --reference shared:99999999", number)
	proposal := f.commit(t, f.carrier, "container correct --seal 0048 --reference", first, number)
	confirmation := f.commit(t, f.port, "container confirm-correction --reference", proposal, number)
	require.Regexp(t, first+" .* corrected by "+confirmation+" .* in NLRTM, seal 0048",
		f.carrier.requireSuccess(t, "container history", number))
}

func (f *custodyFixture) testReceiverReports(t *testing.T, number string) {
	report := "container receive --event-type DISC --vessel 9811000 --voyage 042W --facility RWG " + number
	f.port.requireFailure(t, "no_agreement", report, "--immediate")
	f.commit(t, f.port, report)
	require.Regexp(t, number+".*request: from port1", f.carrier.requireSuccess(t, "container requests"))
	f.commit(t, f.carrier, "container accept --company port1 --remark agreed", number)
	require.Regexp(t, "accepted .* facility RWG, vessel 9811000, voyage 042W, remark: agreed",
		f.port.requireSuccess(t, "container history", number))
	f.commit(t, f.port, "agreement grant carrier1 --receiver-reports")
	require.Regexp(t, "port1 +carrier1 +receiver", f.carrier.requireSuccess(t, "agreement list"))
	require.Equal(t, "received", f.carrier.requireJSON(t, "container receive", number).Action)
}

func (f *custodyFixture) testConfidentialDetails(t *testing.T, number string) {
	// Text that occurs once and has no repeated part survives the shared chain's compression.
	const secret, published = "Zq8wXk3Vp7Lm5RtY", "Hb2nJc9Gd4Fs6KaU"
	handoff := "container handoff --to port1 --request-id sealed-1 --seal " + secret + " --outside-party " + secret
	position := f.commit(t, f.carrier, handoff, number)
	require.Equal(t, position, f.carrier.requireJSON(t, handoff, number).Position)
	f.commit(t, f.port, "container remark --visibility public --remark", published, number)
	f.commit(t, f.port, "container remark --visibility parties --reader customs1 --remark dent", number)
	f.port.requireFailure(t, `reader "nobody" is not a member`, "container remark --reader nobody --remark x", number)
	for company, expected := range map[companyCLI][]bool{
		f.port: {true, true}, f.carrier: {true, false}, f.customs: {false, true}, f.rival: {false, false},
	} {
		history := company.requireSuccess(t, "container history", number)
		require.Contains(t, history, published)
		require.Equal(t, expected, []bool{strings.Contains(history, secret), strings.Contains(history, "remark: dent")})
	}
	require.Regexp(t, `outside party +\[confidential]`, f.rival.requireSuccess(t, "container show", number))
	require.NotContains(t, f.rival.requireSuccess(t, "export --all"), secret)
	f.rival.requireFailure(t, "cannot decrypt", "receipt get --disclose", position, position)

	node := f.Companies[1].Nodes[0]
	require.NoError(t, f.Stop(t.Context(), node))
	require.True(t, searchDirectory(t, node.DataDirectory, published))
	require.False(t, searchDirectory(t, node.DataDirectory, secret))
	require.NoError(t, f.Up(t.Context()))

	for _, flags := range []string{"", "--disclose " + position} {
		output, err := f.verifyReceipt(t, f.port.requireSuccess(t, "receipt get "+flags, position))
		require.NoError(t, err)
		require.Equal(t, flags != "", strings.Contains(output, secret), output)
	}
}

func searchDirectory(t *testing.T, directory, text string) (isFound bool) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		isFound = isFound || bytes.Contains(content, []byte(text))
		return err
	}))
	return isFound
}

func (f *custodyFixture) testHistoryReceipt(t *testing.T, number string) {
	f.commit(t, f.carrier, "container handoff --to port1 --seal S0047", number)
	rival := clustertest.NewClient(t, f.Companies[1])
	remark := []*nerovav1.Transaction{client.Remark(&client.Custody{Container: number, Remark: "x"})}
	for range 2 {
		clustertest.Commit(t, rival, slices.Repeat(remark, receipt.MaxEntryCount/2)...)
	}
	f.waitForDisclosures(t, clustertest.Commit(t, rival, remark...).Position)
	const entriesPerRemark = 2 // Each remark and hold has a disclosure.
	damage := f.commit(t, f.port, "container remark --remark crushed-door", number)
	f.waitForDisclosures(t, damage)
	f.waitForDisclosures(t, f.commit(t, f.customs, "container hold --remark scan", number))
	require.Contains(t, f.port.requireSuccess(t, "container history", number), "see --excess-remarks")

	document := f.port.requireSuccess(t, "receipt get --disclose", damage, "--container", number)
	output, err := f.verifyReceipt(t, document)
	require.NoError(t, err)
	require.Regexp(t, `(?s)whole history of `+number+` up to 20\d\d-.*crushed-door.*held`, output)
	require.NotContains(t, output, "S0047")

	for name, alter := range map[string]func(*receipt.Receipt){
		"cut":           func(r *receipt.Receipt) { r.Entries = r.Entries[:2] },
		"last dropped":  func(r *receipt.Receipt) { r.Entries = r.Entries[:len(r.Entries)-1] },
		"state dropped": func(r *receipt.Receipt) { r.Entries, r.State = r.Entries[:2], nil },
		"page changed":  func(r *receipt.Receipt) { r.State.Page[0] ^= 1 },
		"no commitment": func(r *receipt.Receipt) { r.State.Commitment = r.Entries[0] },
		"key moved": func(r *receipt.Receipt) {
			r.Entries[1].DetailsKey = r.Entries[len(r.Entries)-2*entriesPerRemark].DetailsKey
		},
	} {
		parsed, err := receipt.Parse([]byte(document))
		require.NoError(t, err)
		require.Len(t, parsed.Entries, 2+(2+custody.RemarkAllowance)*entriesPerRemark)
		alter(parsed)
		_, err = f.verifyReceipt(t, string(parsed.Encode()))
		require.ErrorContains(t, err, "NOT valid", name)
	}
}

func (f *custodyFixture) testPageBytes(t *testing.T, _ string) {
	const containerCount = 150
	customs := clustertest.NewClient(t, f.Companies[3])
	var transactions []*nerovav1.Transaction
	for index := range containerCount {
		number := clustertest.FormatContainerNumber(1000 + index)
		transactions = append(transactions, client.Register(&client.Custody{Container: number}))
		hold := client.Hold(&client.Custody{Container: number, Remark: strings.Repeat("x", custody.MaxRemarkBytes)})
		transactions = append(transactions, slices.Repeat([]*nerovav1.Transaction{hold}, custody.MaxHoldCount)...)
	}
	clustertest.Commit(t, customs, transactions...)
	request := &nerovav1.ListContainersRequest{Holder: "customs1", PageSize: nerovav1.MaxPageSize}
	first, err := customs.ListContainers(t.Context(), request)
	require.NoError(t, err)
	require.Less(t, len(first.Containers), containerCount)
	request.PageToken = first.NextPageToken
	second, err := customs.ListContainers(t.Context(), request)
	require.NoError(t, err)
	require.Len(t, second.Containers, containerCount-len(first.Containers))
}

// A movement waits for the state that names its readers, and the handoff behind it does not.
func (f *custodyFixture) testOrderOfPreparedRequests(t *testing.T, number string) {
	frame := &nerovav1.MultiplexRequest{}
	for index, transaction := range []*nerovav1.Transaction{
		client.Movement(&client.Custody{Container: number, OutsideParty: "Depot"}),
		client.Handoff(&client.Custody{Container: number, To: "port1"}),
	} {
		submit := &nerovav1.SubmitRequest{Transactions: []*nerovav1.Transaction{transaction}}
		call := &nerovav1.Call{Id: uint64(index), Request: &nerovav1.Call_Submit{Submit: submit}}
		frame.Calls = append(frame.Calls, call)
	}
	profile := f.Companies[0].Profile
	connection, err := client.Dial(profile, profile.Nodes[0])
	require.NoError(t, err)
	defer connection.Close()
	stream, err := nerovav1.NewLedgerClient(connection).Multiplex(t.Context())
	require.NoError(t, err)
	require.NoError(t, stream.Send(frame))
	for replyCount := 0; replyCount < len(frame.Calls); {
		response, err := stream.Recv()
		require.NoError(t, err)
		for _, reply := range response.Replies {
			require.Equal(t, nerovav1.Status_COMMITTED, reply.GetSubmit().GetStatus(), reply)
		}
		replyCount += len(response.Replies)
	}
}
