package viewlog_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/viewlog"
	"github.com/nerova-freight/ledger/internal/view"
	"github.com/nerova-freight/ledger/internal/view/viewtest"
	"github.com/nerova-freight/ledger/ledger"
)

// modelRun drives a consortium, further nodes that restart, join and skip, and the view members.
type modelRun struct {
	*viewtest.Consortium
	t      *testing.T
	random *rand.Rand
	nodes  []*viewtest.Node
	// members holds the current view members.
	members     map[string]*viewtest.Member
	checkpoints []ledger.Checkpoint
	// counts has the number of times that each rare case has occurred.
	counts map[string]int
}

var participantNames = []string{"p0", "p1", "p2", "p3", "p4"}

func pick[T any](random *rand.Rand, values []T) T { return values[random.IntN(len(values))] }

func (r *modelRun) newTransaction() ledger.Transaction {
	switch choice := r.random.IntN(100); {
	case choice < 3:
		payload := bytes.Repeat([]byte{'n'}, pick(r.random, []int{0, 10, 60_000}))
		return ledger.Transaction{Contract: viewtest.NoteContractName, Payload: payload}
	case choice < 6:
		return viewtest.NewWrite(fmt.Sprint(viewtest.PublicPrefix, r.random.IntN(5)))
	case choice < 12:
		return viewtest.NewWrite(viewtest.Reject, pick(r.random, participantNames))
	}
	return viewtest.NewWrite(fmt.Sprint("box", r.random.IntN(20)), pick(r.random, participantNames), "company1")
}

// newChange returns a valid change that needs no readiness.
func (r *modelRun) newChange() governance.Change {
	name, config := pick(r.random, participantNames), r.GetConfig()
	scopes := map[string]consortium.Scope{name: pick(r.random, []consortium.Scope{"view", "view", "full"})}
	switch choice := r.random.IntN(10); {
	case choice < 3:
		return r.NewEpochChange()
	case config.GetParticipant(name) == nil:
		member, _ := consortiumtest.NewMember(name)
		member.ID = config.GetMemberID(name)
		return governance.Change{AddParticipants: []consortium.Member{member}, Scopes: scopes}
	case choice == 3:
		return governance.Change{Remove: []string{name}}
	case choice < 6:
		clear(scopes)
		for _, member := range config.ListParticipants() {
			scopes[member.Name] = consortium.ScopeFull
		}
	}
	return governance.Change{Scopes: scopes}
}

func (r *modelRun) executeSlot() {
	hadViews := r.GetConfig().Participants.HasViewRows()
	var batches []ledger.Batch
	if r.random.IntN(10) == 0 {
		batches = r.NewApprovals(r.newChange())
	}
	for _, origin := range append([]string{"company3"}, participantNames...) {
		if r.random.IntN(2) == 0 && r.GetConfig().IsActiveMember(origin) {
			transactions := make([]ledger.Transaction, r.random.IntN(12))
			for index := range transactions {
				transactions[index] = r.newTransaction()
			}
			batches = slices.Insert(batches, r.random.IntN(len(batches)+1), r.NewBatch(origin, transactions...))
		}
	}
	if r.random.IntN(100) == 0 {
		r.Recover()
		r.counts["recovery"]++
	} else {
		r.ExecuteBlock(batches...)
	}
	r.checkpoints = append(r.checkpoints, r.Certificate.Checkpoint)
	table := r.GetConfig().Participants
	if hadViews && !table.HasViewRows() {
		r.counts["closed logs"]++
	}
	for _, name := range participantNames {
		if !table.Find(name).IsViewMember() {
			delete(r.members, name)
		} else if r.members[name] == nil {
			r.members[name] = viewtest.NewMember(name, r.Genesis.Keyring)
		}
	}
}

// moveBySnapshot joins or skips to the voter's last snapshot, if that is ahead of node.
func (r *modelRun) moveBySnapshot(node *viewtest.Node) {
	snapshot, err := sharedlane.NewSnapshotReader(bytes.NewReader(r.Voter.Snapshot))
	start := node.GetPosition().Checkpoint
	if err != nil || snapshot.Position.Checkpoint.Slot <= start.Slot {
		return
	}
	target := snapshot.Position.Checkpoint
	if start.Slot == 0 {
		frontier, err := r.ProveRange(r.t.Context(), target.Size, target.Size, target.Size)
		require.NoError(r.t, err)
		require.NoError(r.t, node.LoadSnapshot(snapshot, frontier, nil))
		r.counts["join"]++
		return
	}
	first, err := r.Voter.Storage.Chain.Get(r.t.Context(), start.Size)
	require.NoError(r.t, err)
	proof, err := r.ProveRange(r.t.Context(), start.Size, start.Size+1, target.Size)
	require.NoError(r.t, err)
	require.NoError(r.t, node.OverwriteState(snapshot))
	kept := []chain.Range{{Start: start.Size, Entries: [][]byte{first}, Proof: proof}}
	require.NoError(r.t, node.SkipEntries(kept, target))
	r.counts["skip"]++
}

// selectNode returns a node that has executed the last slot, possibly after a fault.
func (r *modelRun) selectNode() *viewtest.Node {
	index := r.random.IntN(len(r.nodes))
	switch r.random.IntN(8) {
	case 0:
		r.nodes[index].Restart()
	case 1:
		r.nodes[index] = r.NewNode()
		fallthrough
	case 2, 3:
		r.moveBySnapshot(r.nodes[index])
	}
	node := r.nodes[index]
	for slot := node.GetPosition().Checkpoint.Slot; slot < r.Certificate.Slot; slot++ {
		result, err := node.ExecuteBlock(r.Blocks[slot], 0)
		require.NoError(r.t, err)
		require.Equal(r.t, r.checkpoints[slot], result.Checkpoint)
	}
	if r.random.IntN(4) == 0 {
		node.Flush()
	}
	if r.random.IntN(10) == 0 {
		node.Flush()
		node.Restart()
	}
	return node
}

func (r *modelRun) buildDelivery(node *viewtest.Node, name string) *view.Delivery {
	reader, member := node.NewReader(r.Certificate, r.Voter.Storage.Chain), r.members[name]
	if epoch := member.GetKeyring().Config.Epoch; epoch < r.Certificate.Epoch {
		end, err := reader.ProveEntry(r.EpochCertificates[epoch].Size-1, r.EpochCertificates[epoch])
		require.NoError(r.t, err)
		return &view.Delivery{EpochEnds: []view.CertifiedEntry{end}}
	}
	limits := viewlog.Limits{EndIndex: math.MaxUint64, ChunkBytes: pick(r.random, []int{1, 500, 5000, 1 << 20})}
	for {
		delivery, err := reader.BuildDelivery(r.GetConfig().GetMemberID(name), member.GetPosition().GetRequest(), limits)
		if !errors.Is(err, viewlog.ErrMissingPage) {
			require.NoError(r.t, err)
			return delivery
		}
		node.Flush()
		isDone, err := viewlog.FillGaps(r.t.Context(), node.Storage.State.GetTree(), r.Read, 1+r.random.Uint64N(3000))
		require.NoError(r.t, err)
		require.False(r.t, isDone, "a page is missing outside all gaps")
		r.counts["filled gap"]++
	}
}

func readRows(t *testing.T, node *storage.Lane, isSelected func(key string) bool) map[string]string {
	rows, iterator := map[string]string{}, node.State.NewIterator([]byte{'l'}, []byte{'x'})
	for iterator.Next() {
		if isSelected(string(iterator.Key())) {
			rows[string(iterator.Key())] = string(iterator.Value())
		}
	}
	require.NoError(t, iterator.Close())
	return rows
}

func isPublicKey(key string) bool {
	return strings.HasPrefix(key, "scustody\x00"+viewtest.PublicPrefix) ||
		key[0] == 's' && !strings.HasPrefix(key, "scustody\x00") && !strings.HasPrefix(key, "scommitment\x00")
}

// updateMember gives the member some or all of its deliveries, and compares a complete view with the chain.
func (r *modelRun) updateMember(name string) {
	member := r.members[name]
	for node := r.selectNode(); r.random.IntN(200) > 0; {
		reader := codec.NewReader(view.AppendDelivery(nil, r.buildDelivery(node, name)))
		update, err := member.Accept(view.ReadDelivery(reader))
		require.NoError(r.t, errors.Join(reader.Finish(), err))
		if update.IsComplete {
			require.True(r.t, slices.EqualFunc(r.FilterChain(name, member.ImageIndex), member.Records,
				func(a, b view.Record) bool {
					return a.Index == b.Index && a.IsPublic == b.IsPublic && bytes.Equal(a.Entry, b.Entry)
				}), "the records of %s differ from the filtered chain", name)
			require.Equal(r.t, r.GetConfig().Participants.Encode(), member.Table.Encode())
			require.True(r.t, maps.Equal(readRows(r.t, r.Voter.Storage, isPublicKey), member.PublicRows))
			r.counts["complete view"]++
			return
		}
		if len(update.Records) > 0 {
			r.counts["partial delivery"]++
		}
	}
}

// checkReplay requires that a replay of the chain writes the voter's heads and pages.
func (r *modelRun) checkReplay() {
	target := &storage.Lane{State: r.NewNode().Storage.State, Chain: r.Voter.Storage.Chain}
	position := r.Voter.GetPosition()
	replayer, err := sharedlane.NewReplayer(r.Options, target, &position)
	require.NoError(r.t, err)
	require.NoError(r.t, replayer.ReplayTo(r.t.Context(), position.Checkpoint.Size, context.Background().Err))
	isAny := func(string) bool { return true }
	require.True(r.t, maps.Equal(readRows(r.t, r.Voter.Storage, isAny), readRows(r.t, target, isAny)))
}

func TestEachViewEqualsTheFilteredChainUnderRandomFaults(t *testing.T) {
	counts := map[string]int{}
	for seed := range uint64(16) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			r := &modelRun{
				Consortium: viewtest.New(t, nil), t: t, random: rand.New(rand.NewPCG(seed, 0)),
				members: map[string]*viewtest.Member{}, counts: counts,
			}
			r.nodes = []*viewtest.Node{r.NewNode(), r.NewNode(), r.NewNode()}
			for range 300 {
				r.executeSlot()
				if name := pick(r.random, participantNames); r.members[name] != nil && !r.Certificate.IsRecovery &&
					r.random.IntN(3) == 0 {
					r.updateMember(name)
				}
			}
			r.checkReplay()
			require.NoError(t, r.Read(t.Context(), 0, r.Certificate.Size, func(_ uint64, data []byte) error {
				if entry, _ := ledger.DecodeEntry(data); entry.PublicImage != nil && entry.PublicImage.IsLast {
					counts["image"]++
				}
				return nil
			}))
		})
	}
	t.Log(counts)
	require.Len(t, counts, 8, "every rare case has occurred")
}

func TestConsortiumWithoutViewMembersStoresNothingForViews(t *testing.T) {
	voters := viewtest.New(t, nil)
	voters.Admit(consortium.ScopeFull, "p0")
	voters.ExecuteBlock(voters.NewBatch("p0", viewtest.NewWrite("box", "p0")))
	require.NoError(t, voters.Read(t.Context(), 0, voters.Certificate.Size, func(_ uint64, data []byte) error {
		require.LessOrEqual(t, data[0], byte(ledger.KindShared))
		return nil
	}))
	require.Empty(t, readRows(t, voters.Voter.Storage,
		func(key string) bool { return key[0] > 's' || strings.HasPrefix(key, "l\x03") }))
}

func TestReplayRefusesAChangedOrMissingTrailer(t *testing.T) {
	voters := viewtest.New(t, nil)
	voters.Admit(consortium.ScopeView, "p0")
	position := voters.Voter.GetPosition()
	for _, change := range []func([]byte) []byte{
		func(trailer []byte) []byte {
			return append(trailer[:len(trailer)-1:len(trailer)-1], ^trailer[len(trailer)-1])
		},
		func([]byte) []byte { return nil },
	} {
		node := voters.NewNode()
		require.NoError(t, voters.Read(t.Context(), 1, position.Checkpoint.Size, func(_ uint64, data []byte) error {
			if ledger.GetEntryKind(data) == ledger.KindTrailer {
				data = change(data)
			}
			if data != nil {
				node.Storage.Chain.Append(data)
			}
			return nil
		}))
		replayer, err := sharedlane.NewReplayer(voters.Options, node.Storage, &position)
		require.NoError(t, err)
		require.ErrorContains(t, replayer.ReplayTo(t.Context(), node.Storage.Chain.GetSize(), t.Context().Err), "view")
	}
}
