package importer_test

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

type options = nerovav1.ImportRequest

// fleetPattern matches a CSV file whose header has the container, and no column that states a move.
var fleetPattern = regexp.MustCompile(`^container(,(id|location|seal|remark|booking))*\n`)

// chooseMode returns the mode with which the tests import text, or "" if its columns decide.
func chooseMode(text string) string {
	if fleetPattern.MatchString(text) {
		return "register"
	}
	return ""
}

// completeRequest adds the file text to request, declares the identity of EDIFACT, and accepts any free text in CSV.
func completeRequest(text string, request *options) *options {
	if request.File = []byte(text); strings.Contains(text, "UNH+") {
		request.Identity = cmp.Or(request.Identity, "document")
	} else {
		request.Pattern = []string{"outside_party=any", "remark=any", "seal=any"}
	}
	if request.To+request.EventType == "" {
		request.Mode = cmp.Or(request.Mode, chooseMode(text))
	}
	return request
}

// importText returns each row's status, followed by its code if it has one. Resumed rows come last.
func importText(t testing.TB, sender *client.Client, text string, request *options) (outcomes []string) {
	t.Helper()
	response, err := sender.Import(t.Context(), completeRequest(text, request))
	require.NoError(t, err)
	for _, result := range append(response.Rows, response.ResumedRows...) {
		outcomes = append(outcomes, strings.TrimSpace(result.Status+" "+result.Code))
		if len(response.Rows) < 10 {
			t.Log(result)
		}
	}
	return outcomes
}

// members holds the clients of a consortium.
type members struct {
	*cluster.Cluster
	carrier, rival, port, customs *client.Client
	containerCount                int
}

func startMembers(t *testing.T) *members {
	return startMembersWithRules(t, consortium.DefaultRuleVersion)
}

func startMembersWithRules(t *testing.T, ruleVersion int) *members {
	started := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1, RuleVersion: ruleVersion})
	connect := func(index int) *client.Client { return clustertest.NewClient(t, started.Companies[index]) }
	return &members{Cluster: started, carrier: connect(0), rival: connect(1), port: connect(2), customs: connect(3)}
}

// trip is a test of one container, for which "#" stands in its files.
type trip struct {
	*members
	t      *testing.T
	number string
}

// runTrip runs test with a container that the carrier has registered.
func (m *members) runTrip(t *testing.T, name string, test func(*trip)) {
	t.Run(name, func(t *testing.T) {
		m.containerCount++
		started := &trip{members: m, t: t, number: clustertest.FormatContainerNumber(m.containerCount)}
		started.commit(m.carrier, client.Register, &client.Custody{})
		test(started)
	})
}

// waitForMembers returns once every company has the container's entries that sender has.
func (r *trip) waitForMembers(sender *client.Client) {
	request := &nerovav1.GetContainerRequest{Container: r.number}
	for _, reader := range []*client.Client{sender, r.carrier, r.rival, r.port} {
		container, err := reader.GetContainer(r.t.Context(), request)
		require.NoError(r.t, err)
		request.MinimumPosition = container.Position
	}
}

func waitForEntry(t *testing.T, reader *client.Client, position string) {
	_, err := reader.GetEntry(t.Context(), &nerovav1.GetEntryRequest{Position: position, MinimumPosition: position})
	require.NoError(t, err)
}

type transactionBuilder func(*client.Custody) *nerovav1.Transaction

func (r *trip) commit(sender *client.Client, build transactionBuilder, fields *client.Custody) {
	r.t.Helper()
	fields.Container = r.number
	clustertest.Commit(r.t, sender, build(fields))
	r.waitForMembers(sender)
}

// answerCorrection answers the container's last entry.
func (r *trip) answerCorrection(sender *client.Client, build transactionBuilder) {
	r.t.Helper()
	r.commit(sender, build, &client.Custody{Reference: r.getContainer().Position})
}

func (r *trip) getContainer() *nerovav1.Container {
	container, err := r.port.GetContainer(r.t.Context(), &nerovav1.GetContainerRequest{Container: r.number})
	require.NoError(r.t, err)
	return container
}

// listEvents returns the container's effective events after its registration, newest first.
func (r *trip) listEvents() (events []*client.Custody) {
	page, err := r.port.GetHistory(r.t.Context(), &nerovav1.GetHistoryRequest{Container: r.number})
	require.NoError(r.t, err)
	for _, entry := range page.Entries[:len(page.Entries)-1] {
		if entry.CustodyStatus.Effective {
			events = append(events, entry.CustodyStatus.Event)
		}
	}
	return events
}

func (r *trip) requireImport(sender *client.Client, text, expected string) {
	r.t.Helper()
	r.requireImportWith(sender, text, &options{}, expected)
}

// requireImportWith checks an import, and that a dry run predicts it without a write.
func (r *trip) requireImportWith(sender *client.Client, text string, request *options, expected string) {
	r.t.Helper()
	text, request.Timezone = strings.ReplaceAll(text, "#", r.number), "UTC"
	dryRun, position := proto.CloneOf(request), r.getContainer().Position
	dryRun.DryRun = true
	predicted := strings.Join(importText(r.t, sender, text, dryRun), ", ")
	r.waitForMembers(sender)
	require.Equal(r.t, position, r.getContainer().Position)
	require.Equal(r.t, expected, strings.Join(importText(r.t, sender, text, request), ", "))
	require.Equal(r.t, strings.ReplaceAll(expected, "COMMITTED", "VALID"), predicted)
	r.waitForMembers(sender)
}

// predictRow returns the result of a dry run for the last row of text.
func (r *trip) predictRow(sender *client.Client, text string) *nerovav1.ImportResult {
	r.t.Helper()
	response, err := sender.Import(r.t.Context(),
		completeRequest(strings.ReplaceAll(text, "#", r.number), &options{Timezone: "UTC", DryRun: true}))
	require.NoError(r.t, err)
	return response.Rows[len(response.Rows)-1]
}

// requireDecision is requireImportWith for a decision about the last row of text.
func (r *trip) requireDecision(sender *client.Client, text string, decision *options, expected string) {
	r.t.Helper()
	decision.Resolve = r.predictRow(sender, text).Fact
	r.requireImportWith(sender, "", decision, expected)
}

// listWaitingRows runs the port's waiting rows, and returns the outcomes of the container's.
func (r *trip) listWaitingRows(isDryRun bool) (outcomes []string) {
	response, err := r.port.Import(r.t.Context(), &options{Waiting: true, DryRun: isDryRun})
	require.NoError(r.t, err)
	for _, result := range response.Rows {
		if result.Container == r.number {
			outcomes = append(outcomes, strings.TrimSpace(result.Status+" "+result.Code))
		}
	}
	return outcomes
}

func (r *trip) requireWaitingRun(expected string) {
	r.t.Helper()
	require.Equal(r.t, expected, strings.Join(r.listWaitingRows(false), ", "))
	r.waitForMembers(r.port)
}

func (r *trip) requireWaitingCount(expected int) {
	r.t.Helper()
	require.Len(r.t, r.listWaitingRows(true), expected)
}

// formatInterchange returns one move at a time in July 2026 such as "011400", issued at issueMinute.
func formatInterchange(issueMinute int, beginning, moveTime string, segments ...string) string {
	messageType := "CODECO"
	if beginning[0] == '4' {
		messageType = "COARRI"
	}
	body := fmt.Sprintf("UNH+1+%s:D:95B:UN'BGM+%s'EQD+CN+#+45G1+++5'DTM+7:202607%s:203'", messageType, beginning,
		moveTime)
	body += strings.Join(append(segments, "CNT+16:1'"), "'")
	return fmt.Sprintf("UNB+UNOA:2+DELTA+LINE+260801:10%02d+1'%sUNT+%d+1'UNZ+1+1'\n",
		issueMinute, body, strings.Count(body, "'")+1)
}
