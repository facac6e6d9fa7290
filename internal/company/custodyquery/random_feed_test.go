package custodyquery_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/api/apijson"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

const (
	randomContainerCount = 3
	// observer's node serves all reads. customs sends the holds.
	observer, customs = "carrier1", "customs1"
)

// feedFilter has the filters of a request for the view EVENTS.
type feedFilter struct{ container, party, owner, action string }

// feedCopy is a client's copy of the view EVENTS. It holds the JSON of each row by its key.
type feedCopy struct {
	feedFilter
	cursor string
	rows   map[string]string
	// startsFromList means that the rows are only those of the table containers.
	startsFromList bool
}

// randomRun sends random operations, and compares the lists, feeds and watches of observer.
type randomRun struct {
	*cluster.Cluster
	t       *testing.T
	random  *rand.Rand
	clients map[string]*client.Client
	filters []feedFilter
	copies  []*feedCopy
	// entries holds the committed operations, and position the last of them.
	entries  []sentEntry
	position string
	// hasOperators adds the operations on the operator, and ownerCopies. Those start with the feed of an owner, and so
	// have only some rows.
	hasOperators bool
	ownerCopies  []*feedCopy
}

type sentEntry struct{ sender, container, position string }

func drawItem[Item any](random *rand.Rand, items ...Item) Item { return items[random.IntN(len(items))] }

// submitOperation returns the position of transaction, or "" if it is refused or rejected.
func (r *randomRun) submitOperation(sender, container string, transaction *nerovav1.Transaction) string {
	r.waitForPosition(sender)
	response, err := r.clients[sender].Submit(r.t.Context(), transaction)
	if code := status.Code(err); code == codes.InvalidArgument || code == codes.FailedPrecondition {
		return ""
	}
	require.NoError(r.t, err)
	if result := response.Results[0]; result.Code == "" {
		r.position, r.entries = result.Position, append(r.entries, sentEntry{sender, container, result.Position})
		r.t.Log(sender, r.position, transaction)
		return r.position
	}
	return ""
}

func (r *randomRun) waitForPosition(company string) {
	if r.position != "" {
		r.position = clustertest.WaitForDisclosures(r.t, r.clients[company], r.position)
	}
}

func (r *randomRun) runRandomStep() {
	number, company := clustertest.FormatContainerNumber(r.random.IntN(randomContainerCount)), r.drawCompany()
	fields := &client.Custody{
		Container: number, EventType: drawItem(r.random, "GTIN", "GTOT", "LOAD"), Voyage: fmt.Sprint("V", len(r.entries)),
		Visibility: drawItem(r.random, "", "", "", "public"),
	}
	if r.random.IntN(4) > 0 {
		hour := len(r.entries) - drawItem(r.random, 0, 0, r.random.IntN(9))
		fields.EventTime = time.Date(2026, 1, 1, hour, 0, 0, 0, time.UTC).Format(time.RFC3339)
	}
	r.waitForPosition(observer)
	container, err := r.clients[observer].GetContainer(r.t.Context(), &nerovav1.GetContainerRequest{Container: number})
	if status.Code(err) == codes.NotFound || (err == nil && container.Holder == "") {
		r.submitOperation(company, number, client.Register(fields))
		return
	}
	require.NoError(r.t, err)
	if r.hasOperators && r.random.IntN(4) == 0 {
		r.changeOperator(container)
		return
	}
	earlier := r.entries[max(0, len(r.entries)-1-r.random.IntN(8))]
	reference := &client.Custody{Container: earlier.container, Reference: earlier.position}
	switch choice := r.random.IntN(30); {
	case choice < 6:
		fields.To = company
		r.submitOperation(container.Holder, number, client.Handoff(fields))
	case choice < 12:
		r.submitOperation(container.Holder, number, client.Movement(fields))
	case choice < 15:
		r.submitOperation(earlier.sender, earlier.container, client.Retract(reference))
	case choice < 19:
		reference.Voyage, reference.EventTime = fields.Voyage, fields.EventTime
		r.submitOperation(earlier.sender, earlier.container, client.Correct(reference))
	case choice < 24:
		reference.To, reference.IncludeSuperseded = observer, true
		r.submitOperation(earlier.sender, earlier.container, client.Disclose(reference))
	case choice < 27 && len(container.Holds) == 0:
		r.submitOperation(customs, number, client.Hold(&client.Custody{Container: number, Remark: "X-ray"}))
	case choice < 27:
		r.submitOperation(customs, number, client.Release(&client.Custody{Container: number}))
	case choice < 29:
		reversal := client.Correct(&client.Custody{Container: number, Reverse: true})
		if proposal := r.submitOperation(container.Holder, number, reversal); proposal != "" {
			r.submitOperation(container.PreviousHolder, number,
				client.ConfirmCorrection(&client.Custody{Container: number, Reference: proposal}))
		}
	default:
		for _, voter := range r.ListCompanyNames()[1:] {
			r.submitOperation(voter, number, client.Annul(&client.Custody{Container: number}))
		}
	}
}

// changeOperator ends or replaces the operator of container, and lets ownerCopies lag behind some of those changes.
func (r *randomRun) changeOperator(container *nerovav1.Container) {
	number, assignee := container.Container, drawItem(r.random, observer, "port1", "carrier2")
	r.updateCopy(drawItem(r.random, r.ownerCopies...))
	if container.Operator != "" && r.random.IntN(3) == 0 {
		r.submitOperation(container.Operator, number, client.EndOperator(&client.Custody{Container: number}))
		return
	}
	for _, sender := range []string{cmp.Or(container.Operator, container.Holder), observer} {
		if r.submitOperation(sender, number, client.AssignOperator(&client.Custody{Container: number, To: assignee})) != "" {
			r.submitOperation(assignee, number, client.AcceptOperator(&client.Custody{Container: number}))
			return
		}
	}
}

// drawCompany returns a company other than observer, which cannot write without its key.
func (r *randomRun) drawCompany() string { return drawItem(r.random, r.ListCompanyNames()[1:]...) }

// listChanges returns the changes after cursor, and the cursor of the end.
func (r *randomRun) listChanges(filter feedFilter, cursor string) (entries []*nerovav1.Entry, _ string) {
	for {
		page, err := r.clients[observer].ListEntries(r.t.Context(), &nerovav1.ListEntriesRequest{
			View: nerovav1.View_EVENTS, Container: filter.container, Party: filter.party, Owner: filter.owner,
			Action: strings.Fields(filter.action), After: cursor, PageSize: 50,
		})
		require.NoError(r.t, err)
		if entries, cursor = append(entries, page.Entries...), page.Cursor; page.AtEnd {
			return entries, cursor
		}
	}
}

func formatChanges(entries []*nerovav1.Entry) (lines []string) {
	for _, entry := range entries {
		lines = append(lines, string(apijson.Marshal(entry)))
	}
	return lines
}

// checkWatch requires a new watch, which can take cached pages, to equal ListEntries.
func (r *randomRun) checkWatch(filter feedFilter) {
	expected, _ := r.listChanges(filter, "")
	if len(expected) == 0 {
		return
	}
	var watched []*nerovav1.Entry
	for entry, err := range r.clients[observer].Watch(r.t.Context(), &nerovav1.WatchRequest{
		View: nerovav1.View_EVENTS, Container: filter.container, Party: filter.party, Owner: filter.owner,
		Action: strings.Fields(filter.action),
	}) {
		require.NoError(r.t, err)
		if watched = append(watched, entry); entry.GetCursor() == expected[len(expected)-1].GetCursor() {
			break
		}
	}
	require.Equal(r.t, formatChanges(expected), formatChanges(watched), "%+v", filter)
}

func formatSummary(row *nerovav1.ContainerSummary) string {
	return fmt.Sprintln(row.Holder, row.Owner, row.State, row.Voyage, row.HeldSince.AsTime(), row.InYardSince.AsTime(),
		string(apijson.Marshal(row.LastEvent)))
}

// listContainers returns a copy that has the containers of filter.
func (r *randomRun) listContainers(filter feedFilter) *feedCopy {
	page, err := r.clients[observer].ListContainers(r.t.Context(), &nerovav1.ListContainersRequest{Owner: filter.owner})
	require.NoError(r.t, err)
	listed := &feedCopy{filter, page.Position, map[string]string{}, true}
	for _, row := range page.Containers {
		if filter.container == "" || filter.container == row.Container {
			listed.rows[row.Container] = formatSummary(&nerovav1.ContainerSummary{
				Holder: row.Holder, Owner: row.Owner, State: row.State, Voyage: row.Voyage, HeldSince: row.HeldSince,
				InYardSince: row.InYardSince, LastEvent: row.LastEvent,
			})
		}
	}
	return listed
}

func (r *randomRun) updateCopy(copied *feedCopy) *feedCopy {
	var entries []*nerovav1.Entry
	entries, copied.cursor = r.listChanges(copied.feedFilter, copied.cursor)
	for _, entry := range entries {
		switch change := entry.Change; {
		case change.Deleted, change.Summary != nil && copied.owner != "" && change.Summary.Owner != copied.owner:
			delete(copied.rows, change.Key)
		case change.Summary != nil && copied.party != "": // A party gets no change once the container has left it.
			copied.rows[change.Key] = ""
		case change.Summary != nil:
			copied.rows[change.Key] = formatSummary(change.Summary)
		case !copied.startsFromList:
			copied.rows[change.Key] = fmt.Sprint(change.Event.GetVoyage(), change.Event.GetEventTime(), change.Hold.GetReason())
		}
	}
	return copied
}

// checkActionFilters requires each action to select its changes, and otherwise only those of disclosures.
func (r *randomRun) checkActionFilters() {
	all, _ := r.listChanges(feedFilter{}, "")
	for _, action := range custodyquery.ChangeActions {
		selected, _ := r.listChanges(feedFilter{action: action}, "")
		selected = slices.DeleteFunc(selected, func(entry *nerovav1.Entry) bool {
			return entry.Change.Action == "disclosed" && action != "disclosed"
		})
		expected := slices.DeleteFunc(slices.Clone(all),
			func(entry *nerovav1.Entry) bool { return entry.Change.Action != action })
		require.Equal(r.t, formatChanges(expected), formatChanges(selected), action)
	}
}

// checkListFilters requires each filter of a list to select the containers that match it in a copy of the feed.
func (r *randomRun) checkListFilters() {
	type listFilter struct {
		holder, state, voyage string
		isOnHold              bool
	}
	entries, _ := r.listChanges(feedFilter{}, "")
	rows, expected := map[string]*nerovav1.RowChange{}, map[listFilter]map[string]bool{}
	for _, entry := range entries {
		rows[entry.Change.Key] = entry.Change
	}
	// An earlier row adds its filters too, which may now select nothing.
	for _, entry := range entries {
		change, filters := entry.Change, []listFilter{}
		if summary := change.Summary; summary != nil {
			filters = []listFilter{{holder: summary.Holder}, {state: summary.State}, {voyage: summary.Voyage}}
		} else if change.Hold != nil {
			filters = []listFilter{{isOnHold: true}}
		}
		for _, filter := range filters {
			if expected[filter] == nil {
				expected[filter] = map[string]bool{}
			}
			if rows[change.Key] == change {
				expected[filter][change.Container] = true
			}
		}
	}
	delete(expected, listFilter{})
	for filter, numbers := range expected {
		page, err := r.clients[observer].ListContainers(r.t.Context(), &nerovav1.ListContainersRequest{
			Holder: filter.holder, State: filter.state, Voyage: filter.voyage, OnHold: filter.isOnHold,
		})
		require.NoError(r.t, err)
		listed := map[string]bool{}
		for _, row := range page.Containers {
			listed[row.Container] = true
		}
		require.Equal(r.t, numbers, listed, "%+v", filter)
	}
}

// checkViews compares the existing copies with the present, and starts further ones.
func (r *randomRun) checkViews() {
	r.waitForPosition(observer)
	allRows := r.updateCopy(&feedCopy{rows: map[string]string{}}).rows
	for _, copied := range r.copies {
		r.updateCopy(copied)
		expected := r.listContainers(copied.feedFilter).rows
		if !copied.startsFromList {
			expected = r.updateCopy(&feedCopy{feedFilter: copied.feedFilter, rows: map[string]string{}}).rows
		}
		require.Equal(r.t, expected, copied.rows, "%+v", copied.feedFilter)
		for key := range maps.Keys(copied.rows) {
			require.Contains(r.t, allRows, key, "%+v", copied.feedFilter)
		}
	}
	for _, copied := range r.ownerCopies {
		require.Subset(r.t, slices.Collect(maps.Keys(allRows)), slices.Collect(maps.Keys(r.updateCopy(copied).rows)))
	}
	r.checkActionFilters()
	r.checkListFilters()
	for _, filter := range r.filters {
		r.checkWatch(filter)
		if filter.party == "" && filter.action == "" {
			r.copies = append(r.copies, r.listContainers(filter))
		}
		if filter.owner == "" { // A new owner gets no earlier events.
			r.copies = append(r.copies, &feedCopy{feedFilter: filter, rows: map[string]string{}})
			r.updateCopy(r.copies[len(r.copies)-1])
		}
	}
}

func (r *randomRun) runPhase() {
	for range 30 {
		r.runRandomStep()
	}
	r.checkViews()
}

func (r *randomRun) setPrefixes(prefixes string) {
	for _, company := range r.Companies[1:] {
		clustertest.RunCommand(r.t, r.Cluster, "--profile", company.ProfileFile, "governance", "set", observer,
			"--prefixes", prefixes)
	}
}

func (r *randomRun) restartObserver() {
	require.NoError(r.t, r.Stop(r.t.Context(), r.Companies[0].Nodes...))
	require.NoError(r.t, r.StartAndWait(r.t.Context(), r.Companies[0].Nodes...))
}

func TestListsFeedsAndWatchesAgreeOnRandomHistories(t *testing.T) {
	for seed, ruleVersion := range []int{consortium.RuleVersion5, consortium.RuleVersion5, consortium.RuleVersion6} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r := &randomRun{
				Cluster: clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1, RuleVersion: ruleVersion}), t: t,
				random: rand.New(rand.NewPCG(uint64(seed), 0)), clients: map[string]*client.Client{},
				hasOperators: ruleVersion >= consortium.RuleVersion6,
				filters: []feedFilter{
					{}, {container: clustertest.FormatContainerNumber(0)}, {party: observer}, {party: "port1"},
					{party: customs}, {owner: observer}, {owner: "port1"}, {action: "held released"},
				},
			}
			for _, company := range r.Companies {
				r.clients[company.Name] = clustertest.NewClient(t, company)
				if r.hasOperators {
					r.ownerCopies = append(r.ownerCopies,
						&feedCopy{feedFilter: feedFilter{owner: company.Name}, rows: map[string]string{}})
				}
			}
			keyDirectory := filepath.Join(filepath.Dir(r.Companies[0].ProfileFile), "common", "encryption-keys")
			require.NoError(t, os.Rename(keyDirectory, keyDirectory+".removed"))
			r.restartObserver()
			r.runPhase()

			require.NoError(t, os.Rename(keyDirectory+".removed", keyDirectory))
			require.Eventually(t, func() bool {
				entries, _ := r.listChanges(feedFilter{}, "")
				return !containsAccess(entries, nerovav1.DetailsAccess_UNDECRYPTABLE)
			}, clustertest.Timeout, 20*time.Millisecond)
			r.copies = nil // The manual asks for new copies after a key is installed.
			r.checkViews()
			r.runPhase()
			r.setPrefixes("TSTU")
			r.runPhase()
			config, err := cluster.FetchConfig(t.Context(), r.clients[customs], true)
			require.NoError(t, err)
			voters := []*client.Client{r.clients["carrier2"], r.clients["port1"], r.clients[customs]}
			require.NoError(t, cluster.ApproveChange(t.Context(), voters, config.Epoch,
				&governance.Change{SharedTime: time.Now().Add(-time.Hour).UnixMilli()}))
			r.runPhase()
			r.setPrefixes("")
			r.runPhase()

			cachedChanges, _ := r.listChanges(feedFilter{}, "")
			cachedRows := r.listContainers(feedFilter{}).rows
			require.NoError(t, r.Stop(t.Context(), r.Companies[0].Nodes...))
			require.NoError(t, os.RemoveAll(filepath.Join(r.Companies[0].Nodes[0].DataDirectory, "container-index")))
			r.restartObserver()
			r.waitForPosition(observer)
			require.Equal(t, cachedRows, r.listContainers(feedFilter{}).rows)
			changes, _ := r.listChanges(feedFilter{}, "")
			require.Equal(t, formatChanges(cachedChanges), formatChanges(changes))
		})
	}
}

func containsAccess(entries []*nerovav1.Entry, access nerovav1.DetailsAccess) bool {
	for _, entry := range entries {
		if entry.Change.Event.GetDetailsAccess() == access || entry.Change.Hold.GetDetailsAccess() == access {
			return true
		}
	}
	return false
}
