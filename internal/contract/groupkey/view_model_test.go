package groupkey_test

import (
	"bytes"
	"crypto/ecdh"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/contracttest"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/custody/extension"
	"github.com/nerova-freight/ledger/internal/contract/groupkey"
	"github.com/nerova-freight/ledger/ledger"
)

var viewSeedCount = flag.Uint64("view-seeds", 12, "the number of random sequences that compare views with the ledger")

const viewStepCount = 600

var (
	viewMembers = []string{"participant1", "participant2", "participant3", "participant4"}
	allMembers  = append([]string{"company0", "company1", "company2", "company3", "participant5"}, viewMembers...)
	// company0 and participant1 own the first two prefixes at the start.
	viewNumbers = []string{"CSQU3054383", "MSKU9070323", "MSKU1000005", "TGHU7599330", "YARD1", "YARD2"}

	errOutsideView = errors.New("the entry is outside the view")
)

// memberView is the state and the log of one view member.
type memberView struct {
	name    string
	rows    map[string][]byte
	entries map[uint64]ledger.Entry
	// awaitsImage holds the containers that have had no entry since the member got their prefix.
	awaitsImage map[string]bool
}

func (v *memberView) Get(key []byte) ([]byte, bool) {
	value, found := v.rows[string(key)]
	return value, found
}

func (v *memberView) Put(key, value []byte) { v.rows[string(key)] = bytes.Clone(value) }

func (v *memberView) Delete(key []byte) { delete(v.rows, string(key)) }

func (v *memberView) scanRows(start, end []byte, visit func(key, value []byte) bool) error {
	for _, key := range slices.Sorted(maps.Keys(v.rows)) {
		if key >= string(start) && key < string(end) && !visit([]byte(key), v.rows[key]) {
			break
		}
	}
	return nil
}

func (v *memberView) readEntry(index uint64) (ledger.Entry, error) {
	if entry, found := v.entries[index]; found {
		return entry, nil
	}
	return ledger.Entry{}, errOutsideView
}

// viewFixture executes operations on the full ledger, and applies their records to each view.
type viewFixture struct {
	*contracttest.Ledger
	t       *testing.T
	views   map[string]*memberView
	sealers map[string]*groupkey.Sealer
	size    uint64
	// rowNumbers holds the container of the first record with each key.
	rowNumbers map[string]string
}

func newViewFixture(t *testing.T) *viewFixture {
	f := &viewFixture{Ledger: contracttest.NewWithVersion(t, consortium.RuleVersion6, custody.Contract{}), t: t, size: 1}
	f.views, f.sealers, f.rowNumbers = map[string]*memberView{}, map[string]*groupkey.Sealer{}, map[string]string{}
	f.Config.Participants = consortiumtest.SetViewScope(consortiumtest.NewParticipants(f.Config, 5), viewMembers...)
	for _, name := range viewMembers {
		f.views[name] = &memberView{name, map[string][]byte{}, map[uint64]ledger.Entry{}, map[string]bool{}}
	}
	for _, name := range allMembers {
		f.sealers[name] = &groupkey.Sealer{}
	}
	customsRoles := []string{consortium.RoleCustoms}
	f.Config.GetMember("company0").Prefixes, f.Config.GetMember("company2").Roles = []string{"CSQU"}, customsRoles
	f.updateParticipant("participant1", func(row *consortium.Participant) { row.Prefixes = []string{"MSKU"} })
	f.updateParticipant("participant3", func(row *consortium.Participant) { row.Roles = customsRoles })
	return f
}

func (f *viewFixture) getClock() custody.Clock { return custody.Clock{Config: f.Config, Time: f.Time} }

// updateParticipant changes a row as governance does, in an entry of its own.
func (f *viewFixture) updateParticipant(name string, change func(*consortium.Participant)) {
	f.size, _ = f.Execute("company0", custody.Name, nil)
	previous, row := *f.Config, *f.Config.Participants.Find(name)
	row.Version, f.size = f.size, f.size+1
	change(&row)
	f.Config.Participants = f.Config.Participants.Update([]consortium.Participant{row})
	if view := f.views[name]; view != nil {
		require.NoError(f.t, custody.EvictFromView(view, view.scanRows, &previous, f.getClock(), name))
	}
}

func (f *viewFixture) readEntry(index uint64) ledger.Entry {
	entry, err := f.GetEntryFunc(contract.Shared)(index)
	require.NoError(f.t, err)
	return entry
}

func (f *viewFixture) getContainer(number string) custody.Container {
	container, _, err := custody.GetContainer(f.GetReader(custody.Name), number)
	require.NoError(f.t, err)
	container.Number = number
	return container
}

func (f *viewFixture) getViewContainer(member, number string) (custody.Container, custody.ViewStatus) {
	container, status, err := custody.GetViewContainer(f.views[member], f.getClock(), member, number)
	require.NoError(f.t, err)
	return container, status
}

// listStakeholders is the definition, on the full ledger.
func (f *viewFixture) listStakeholders(number string) []string {
	container, state := f.getContainer(number), f.GetReader(custody.Name)
	names := []string{container.Holder, custody.GetOperator(state, f.Config, &container)}
	if container.Offer.IsOpen(f.getClock()) {
		names = append(names, container.Offer.Receiver)
	}
	for _, hold := range container.Holds {
		names = append(names, hold.Issuer)
	}
	row, _, err := container.LoadOperator(state, f.getClock())
	require.NoError(f.t, err)
	if row.Assignment.GetExpiry(f.Config) >= f.Time {
		names = append(names, row.Assignment.Assignee)
	}
	return names
}

// execute sends operation. It encrypts any details for sender, the named company and readers.
func (f *viewFixture) execute(sender string, operation custody.Operation, readers ...string) (uint64, ledger.Entry) {
	payload, err := operation.Encode()
	request := f.sealers[sender].StartRequest(f.Consortium.Keyring, sender, f.size)
	if operation.Event.HasDetails() {
		readers = slices.DeleteFunc(append(readers, sender, operation.Company), func(name string) bool { return name == "" })
		operation.ReaderIDs = groupkey.ListReaderIDs(f.Config, sender, &operation, readers)
		payload, err = request.AppendSealed(nil, 0, &operation, readers)
	}
	require.NoError(f.t, err)
	index, _ := f.Execute(sender, custody.Name, payload)
	request.ConfirmGrants(f.GetEntryFunc(contract.Shared), index)
	entry := f.readEntry(index)
	f.size = index + 1
	for name, view := range f.views {
		if entry.ViewPart.IsInLog(f.Config.GetMemberID(name)) || entry.ViewPart.IsInLog(ledger.PublicLogID) {
			view.entries[index] = entry
			require.NoError(f.t, custody.ApplyRecord(view, f.Config, name, index, &entry))
		}
	}
	f.checkRowsHaveOneContainer(operation.Container, &entry)
	return index, entry
}

func (f *viewFixture) commit(sender string, operation custody.Operation, readers ...string) (uint64, ledger.Entry) {
	f.t.Helper()
	index, entry := f.execute(sender, operation, readers...)
	require.Empty(f.t, entry.Outcome.Code, entry.Outcome.Reason)
	return index, entry
}

func (f *viewFixture) checkRowsHaveOneContainer(number string, entry *ledger.Entry) {
	for _, other := range viewNumbers {
		require.False(f.t, other != number && bytes.Contains(entry.ViewPart, []byte(other)), "%s in %s", other, number)
	}
	for row := range entry.ViewPart.GetRows().Iterate() {
		// These describe a company: its last pending disclosure, its count of registrations, and its kinds of keys.
		if strings.Contains("zkG", string(row.Key[:1])) && len(row.Key) > 1 {
			continue
		}
		if _, isKnown := f.rowNumbers[string(row.Key)]; !isKnown {
			f.rowNumbers[string(row.Key)] = number
		}
		require.Equal(f.t, f.rowNumbers[string(row.Key)], number, "key %q", row.Key)
	}
}

// openInView decrypts the entry at index with what member has or may fetch. disclosureIndex may be 0.
func (f *viewFixture) openInView(member string, index, disclosureIndex uint64) *custody.EntryKey {
	readEntry := f.GetEntryFunc(contract.Shared)
	if view := f.views[member]; view != nil {
		readEntry = func(fetchedIndex uint64) (ledger.Entry, error) {
			isAllowed, err := groupkey.MayFetchEntry(f.Config, f.GetEntryFunc(contract.Shared), f.Config.GetMemberID(member),
				fetchedIndex, disclosureIndex)
			if require.NoError(f.t, err); isAllowed {
				return f.readEntry(fetchedIndex), nil
			}
			return view.readEntry(fetchedIndex)
		}
	}
	stored, err := readEntry(index)
	entry, _ := custody.DecodeEntry(index, &stored)
	if err != nil || !entry.Operation.Envelope.IsPresent() {
		return nil
	}
	opener := groupkey.Opener{Consortium: f.Consortium.ID, Company: member}
	opener.LoadKeys = func() []*ecdh.PrivateKey { return []*ecdh.PrivateKey{consortiumtest.NewEncryptionKey(member)} }
	if disclosureIndex == 0 {
		key, _ := opener.Open(groupkey.Chain{ReadEntry: readEntry}, &entry)
		return key
	}
	stored, err = readEntry(disclosureIndex)
	require.NoError(f.t, err)
	disclosure, _ := custody.DecodeEntry(disclosureIndex, &stored)
	received, _ := disclosure.FindReceivedKey(index)
	return opener.OpenDisclosed(&entry, []custody.ReceivedKey{received})
}

// viewRun sends random operations, and compares each view with the full ledger.
type viewRun struct {
	*viewFixture
	random *rand.Rand
	// histories holds the committed entries of each container.
	histories map[string][]custody.HistoryEntry
	// readers holds the further readers of each encrypted entry.
	readers map[uint64][]string
	counts  map[string]int
}

func drawItem[Item any](random *rand.Rand, items ...Item) Item { return items[random.IntN(len(items))] }

func (r *viewRun) drawEvent() (event custody.Event) {
	event.Type = drawItem(r.random, "", "GTIN", "GTOT", "DISC", "INSP")
	if age := drawItem(r.random, -1, 0, r.random.Int64N(3*time.Hour.Milliseconds())); age >= 0 {
		event.Time = custody.EventTime{UnixMilli: r.Time - age}
	}
	event.Remark, event.OutsideParty = drawItem(r.random, "", "dent"), drawItem(r.random, "", "", "", "Jansen")
	return event
}

// drawEntry returns a recent entry of the container with one of actions, or the zero value.
func (r *viewRun) drawEntry(number string, actions ...custody.Action) custody.HistoryEntry {
	matching := slices.DeleteFunc(slices.Clone(r.histories[number]), func(entry custody.HistoryEntry) bool {
		return !slices.Contains(actions, entry.Output.Action)
	})
	if len(matching) == 0 {
		return custody.HistoryEntry{Index: 1, Origin: "company0"}
	}
	return drawItem(r.random, matching[max(0, len(matching)-3):]...)
}

// drawOperation returns an operation with a sender for which it often commits.
func (r *viewRun) drawOperation(container *custody.Container) (string, custody.Operation) {
	number, holder, other := container.Number, container.Holder, drawItem(r.random, allMembers...)
	operation := custody.Operation{Container: number, Event: r.drawEvent()}
	if holder == "" {
		operation.Kind, operation.AsMarked = custody.KindRegister, true
		return drawItem(r.random, other, custody.FindPrefixOwner(r.Config, number)), operation
	}
	transfers := []custody.Action{custody.ActionTransferred, custody.ActionAccepted, custody.ActionReceived}
	switch r.random.IntN(16) {
	case 0, 1, 2:
		operation.Kind, operation.Company = custody.KindHandoff, other
		return holder, operation
	case 3:
		operation.Kind = custody.KindReceive
		return other, operation
	case 4, 5:
		operation.Kind = drawItem(r.random, custody.KindAccept, custody.KindAccept, custody.KindDecline)
		if len(container.Requests) == 0 {
			return container.Offer.Receiver, operation
		}
		if requester := drawItem(r.random, container.Requests...).Receiver; r.random.IntN(4) > 0 {
			operation.Company = requester
		} else {
			operation.Kind, holder = custody.KindCancel, requester
		}
		return holder, operation
	case 6:
		if operation.Kind = custody.KindHold; len(container.Holds) > 0 {
			operation.Kind = custody.KindRelease
			return container.Holds[0].Issuer, operation
		}
		operation.HoldSite = drawItem(r.random, "", holder, other)
		return drawItem(r.random, "company2", "participant3"), operation
	case 7:
		operation.Kind, operation.Event.Remark = custody.KindRemark, "dent"
		return drawItem(r.random, holder, "participant4"), operation
	case 8:
		operation.Kind = custody.KindMovement
		return holder, operation
	case 9:
		transfer := r.drawEntry(number, transfers...)
		giver, _ := transfer.GetParties()
		operation.Kind, operation.Reference = custody.KindMovement, transfer.Index
		operation.Event.Time.UnixMilli = max(transfer.Time-r.random.Int64N(2), 0)
		return giver, operation
	case 10:
		edited := r.drawEntry(number, custody.ActionMoved, custody.ActionRemarked)
		operation.Kind, operation.Reference = drawItem(r.random, custody.KindCorrect, custody.KindRetract), edited.Index
		return edited.Origin, operation
	case 11:
		transfer := r.drawEntry(number, transfers...)
		operation.Kind, operation.Reference, operation.Reverse = custody.KindCorrect, transfer.Index, r.random.IntN(2) == 0
		return drawItem(r.random, transfer.Origin, transfer.GetOtherParty()), operation
	case 12:
		proposal := r.drawEntry(number, custody.ActionCorrectionProposed)
		operation.Kind = drawItem(r.random, custody.KindConfirmCorrection, custody.KindConfirmCorrection,
			custody.KindDeclineCorrection)
		operation.Reference, operation.Event = proposal.Index, custody.Event{}
		return proposal.Output.Counterparty, operation
	case 13:
		operation = custody.Operation{Kind: drawItem(r.random, custody.KindAgree, custody.KindAgree, custody.KindRevoke)}
		operation.Company = drawItem(r.random, holder, other, consortium.AllMembers)
		operation.ReceiverReports = r.random.IntN(3) == 0
		return drawItem(r.random, allMembers...), operation
	case 14:
		operation.Kind = custody.KindExtension
		operation.Subtype = drawItem[uint8](r.random, extension.SubtypeAssignOperator, extension.SubtypeEndOperator)
		row, isAwaited, _ := container.LoadOperator(r.GetReader(custody.Name), r.getClock())
		if isAwaited {
			operation.Subtype = extension.SubtypeAcceptOperator
			return row.Assignment.Assignee, operation
		}
		if operation.Subtype == extension.SubtypeAssignOperator {
			operation.Company = other
		}
		return custody.GetOperator(r.GetReader(custody.Name), r.Config, container), operation
	}
	operation.Kind = custody.KindAnnul
	return drawItem(r.random, allMembers[:3]...), operation
}

// predictInView returns the forecast of member, after an inspection if the container is outside its view.
func (r *viewRun) predictInView(member string, operation *custody.Operation) (_ custody.Prediction, showsHolds bool) {
	view, status := r.views[member], custody.ViewCurrent
	if operation.Container != "" {
		if _, status = r.getViewContainer(member, operation.Container); status != custody.ViewCurrent {
			r.inspectContainer(member, operation.Container)
			_, status = r.getViewContainer(member, operation.Container)
		}
	}
	reader := custody.HistoryReader{ReadEntry: view.readEntry, Clock: r.getClock()}
	prediction, err := reader.StartForecast(custody.NewViewReader(view, r.Config)).Predict(member, operation)
	if !errors.Is(err, errOutsideView) { // An operation on such an entry must be rejected.
		require.NoError(r.t, err)
	}
	return prediction, status == custody.ViewCurrent
}

func (r *viewRun) inspectContainer(member, number string) {
	_, entry := r.execute(member, custody.Operation{Kind: custody.KindInspect, Container: number})
	expected := r.getContainer(number)
	require.Equal(r.t, expected.LastIndex != 0, entry.Outcome.IsCommitted(), entry.Outcome.Reason)
	inspected, status := r.getViewContainer(member, number)
	if expected.LastIndex == 0 || slices.Contains(r.listStakeholders(number), member) {
		delete(r.views[member].awaitsImage, number)
		return
	}
	require.Equal(r.t, custody.ViewInspected, status)
	require.Empty(r.t, inspected.Holds)
	require.Equal(r.t, []any{expected.Holder, expected.Version, expected.Offer, expected.Requests},
		[]any{inspected.Holder, inspected.Version, inspected.Offer, inspected.Requests})
	r.counts["inspections"]++
}

func (r *viewRun) runOperationStep() {
	container := r.getContainer(drawItem(r.random, viewNumbers...))
	sender, operation := r.drawOperation(&container)
	if sender == "" || r.random.IntN(10) == 0 {
		sender = drawItem(r.random, allMembers...)
	}
	if kind := operation.Kind; operation.Reference != 0 && container.NeedsProof(operation.Reference) &&
		(kind == custody.KindCorrect || kind == custody.KindRetract) || operation.IsLateMovement() {
		certificate, entry, hashes := r.ProveSharedEntry(operation.Reference)
		operation.Proof = custody.EncodeProof(r.Config, certificate, entry, hashes)
	}
	var prediction custody.Prediction
	showsHolds, isFromView := false, r.views[sender] != nil
	if isFromView {
		prediction, showsHolds = r.predictInView(sender, &operation)
	}
	readers := []string{drawItem(r.random, "", "", container.GetGiver(), drawItem(r.random, allMembers...))}
	operation.DisclosesToInvolved = operation.Event.HasDetails()
	expectedAudience := append(r.listStakeholders(container.Number), sender)
	index, entry := r.execute(sender, operation, readers...)
	decoded, err := custody.DecodeEntry(index, &entry)
	require.NoError(r.t, err)
	r.counts[decoded.Output.Action.String()]++

	if isFromView && r.isPredictable(&operation, entry.Outcome, showsHolds) {
		r.counts["predictions"]++
		require.Equal(r.t, []any{decoded.Output.Action, decoded.Output.Holder, decoded.Output.Version},
			[]any{prediction.Output.Action, prediction.Output.Holder, prediction.Output.Version},
			"%s of %s: %v, predicted %s", operation.Kind, sender, entry.Outcome, prediction.Code)
	}
	if !entry.Outcome.IsCommitted() {
		r.checkAudience(&entry, sender)
	} else if operation.Container != "" {
		r.histories[container.Number] = append(r.histories[container.Number], decoded)
		r.checkCommit(&container, &decoded, expectedAudience, readers)
	}
}

// isPredictable is false for the rejections that depend on what no view has: the holds for an outsider, the report log,
// and the queues that delete expired rows.
func (r *viewRun) isPredictable(operation *custody.Operation, outcome ledger.Outcome, showsHolds bool) bool {
	switch outcome.Code {
	case custody.CodeOnHold:
		return showsHolds
	case custody.CodeNoCorrection:
		return r.Time-r.readEntry(operation.Reference).Time <= custody.CorrectionLifetime.Milliseconds()
	}
	return !strings.Contains(outcome.Reason, "has recorded the transfer") && !strings.Contains(outcome.Reason, "horizon")
}

// checkCommit takes the container and the audience before entry.
func (r *viewRun) checkCommit(before *custody.Container, entry *custody.HistoryEntry, audience, readers []string) {
	stakeholders := r.listStakeholders(before.Number)
	audience = append(append(audience, stakeholders...), entry.Operation.Company, entry.Output.Counterparty)
	for _, request := range before.Requests {
		if entry.Output.Action.IsHolderChange() && request.IsOpen(r.getClock()) {
			audience = append(audience, request.Receiver)
		}
	}
	if kind := entry.Operation.Kind; kind == custody.KindConfirmCorrection || kind == custody.KindDeclineCorrection {
		audience = append(audience, r.readers[entry.Operation.Reference]...)
	}
	pending, err := custody.LoadPendingDisclosures(r.GetReader(custody.Name), entry)
	require.NoError(r.t, err)
	for _, disclosure := range pending {
		audience = append(audience, disclosure.Recipient)
	}
	if entry.Operation.Envelope.IsPresent() {
		audience, r.readers[entry.Index] = append(audience, readers...), readers
		for _, reader := range append(readers, entry.Origin, entry.Operation.Company) {
			require.True(r.t, reader == "" || r.openInView(reader, entry.Index, 0) != nil, reader)
		}
	}
	r.checkAudience(new(r.readEntry(entry.Index)), audience...)
	isOutsider := func(name string) bool { return r.views[name] != nil && !slices.Contains(stakeholders, name) }
	for name, view := range r.views {
		if slices.Contains(stakeholders, name) && !slices.ContainsFunc(audience, isOutsider) &&
			r.Config.Participants.Find(name).Version > before.LastIndex {
			delete(view.awaitsImage, before.Number)
		}
	}
	for _, disclosure := range pending {
		r.sendDisclosure(entry.Origin, disclosure.Recipient, entry, disclosure.Role)
	}
	if entry.Operation.Envelope.IsPresent() && r.random.IntN(4) == 0 {
		r.sendDisclosure(entry.Origin, drawItem(r.random, allMembers...), entry, 0)
	}
}

func (r *viewRun) checkAudience(entry *ledger.Entry, expected ...string) {
	for _, name := range viewMembers {
		require.Equal(r.t, slices.Contains(expected, name), entry.ViewPart.IsInLog(r.Config.GetMemberID(name)), name)
	}
}

func (r *viewRun) sendDisclosure(sender, recipient string, entry *custody.HistoryEntry, role custody.ReaderRole) {
	if recipient == "" {
		recipient = drawItem(r.random, allMembers...)
	}
	if view := r.views[sender]; view != nil && role != 0 {
		require.Contains(r.t, view.rows, string(custody.EncodePendingDisclosureKey(sender, entry.Index, role)))
	}
	key, err := groupkey.WrapEntryKey(r.Consortium.Keyring, sender, recipient, entry.Index,
		r.openInView(sender, entry.Index, 0))
	require.NoError(r.t, err)
	index, sent := r.execute(sender, custody.Operation{
		Kind: custody.KindDisclose, Container: entry.Operation.Container, Company: recipient, Reference: entry.Index,
		ReaderRole: role, DisclosedKeys: []custody.DisclosedKey{key},
	})
	if require.True(r.t, role == 0 || sent.Outcome.IsCommitted(), sent.Outcome.Reason); sent.Outcome.IsCommitted() {
		require.NotNil(r.t, r.openInView(recipient, entry.Index, index))
		r.counts["disclosures"]++
	}
}

func (r *viewRun) movePrefix() {
	if owner := custody.FindPrefixOwner(r.Config, "MSKU"); owner != "" {
		r.updateParticipant(owner, func(row *consortium.Participant) { row.Prefixes = nil })
	}
	owner := drawItem(r.random, viewMembers...)
	r.updateParticipant(owner, func(row *consortium.Participant) { row.Prefixes = []string{"MSKU"} })
	r.views[owner].awaitsImage["MSKU9070323"], r.views[owner].awaitsImage["MSKU1000005"] = true, true
}

func (r *viewRun) compareViews() {
	state := r.GetReader(custody.Name)
	for _, number := range viewNumbers {
		expected, stakeholders := r.getContainer(number), r.listStakeholders(number)
		expectedOperator, _, _ := expected.LoadOperator(state, r.getClock())
		for name, view := range r.views {
			container, status := r.getViewContainer(name, number)
			if status != custody.ViewCurrent {
				isStakeholder := slices.Contains(stakeholders, name) && expected.LastIndex != 0
				require.False(r.t, isStakeholder && !view.awaitsImage[number], "%s lacks %s", name, number)
				continue
			}
			delete(view.awaitsImage, number)
			require.Contains(r.t, stakeholders, name)
			require.Equal(r.t, expected, container, name)
			operator, _, _ := container.LoadOperator(view, r.getClock())
			require.Equal(r.t, expectedOperator, operator)
			r.counts["comparisons"]++
		}
	}
}

// compareOwnRows checks each member's allowances, returned transfers, pending disclosures and proposals.
func (r *viewRun) compareOwnRows() {
	require.NoError(r.t, r.GetScanFunc(custody.Name)(nil, nil, func(key, value []byte) bool {
		name, _, _ := strings.Cut(string(key[1:]), "\x00")
		if r.views[name] != nil && strings.Contains("wbjy", string(key[:1])) {
			require.Equal(r.t, value, r.views[name].rows[string(key)], "key %q", key)
		}
		return true
	}))
}

func TestViewsEqualTheFullLedgerOnRandomSequences(t *testing.T) {
	counts := map[string]int{}
	for seed := range *viewSeedCount {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			r := &viewRun{viewFixture: newViewFixture(t), random: rand.New(rand.NewPCG(seed, 6)), counts: counts}
			r.histories, r.readers = map[string][]custody.HistoryEntry{}, map[uint64][]string{}
			for range viewStepCount {
				// Some steps let offers, proposals, assignments and the rows of edits expire.
				if r.Time += r.random.Int64N(time.Hour.Milliseconds()); r.random.IntN(100) == 0 {
					r.Time += (time.Duration(drawItem(r.random, 8, 40, 600)) * 24 * time.Hour).Milliseconds()
				}
				if r.random.IntN(150) == 0 {
					r.movePrefix()
				}
				r.runOperationStep()
				r.compareViews()
			}
			r.compareOwnRows()
		})
	}
	t.Log(counts)
	for _, name := range strings.Fields("transferred accepted received requested held reversed retracted corrected " +
		"annulled extended inspections disclosures predictions comparisons") {
		require.Positive(t, counts[name], name)
	}
}
