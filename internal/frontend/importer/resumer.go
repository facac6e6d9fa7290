package importer

import (
	"context"
	"hash/maphash"
	"strings"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
)

// maxObservedCount limits Resumer.observations. The reports of further containers run on every pass.
const maxObservedCount = 200_000

var stateSeed = maphash.MakeSeed()

// Resumer runs the waiting reports of the containers that have changed. The zero value runs all of them once, so it
// needs no stored state. It is not safe for concurrent use.
type Resumer struct {
	// nextContainer starts the next page of the waiting list.
	nextContainer string
	// observations are those of the present pass over that list, and previous those of the pass before.
	observations, previous map[string]observation
}

// observation is the hash of all that a container's waiting reports depend on, and whether they have run in that state.
type observation struct {
	stateHash uint64
	hasRun    bool
}

// ListDueContainers reads the next page of the waiting list. It returns the containers that have changed since their
// reports ran, but not since the last pass, because an import that is changing them runs those reports itself.
func (r *Resumer) ListDueContainers(source *custodyquery.Source) (due []string, err error) {
	if r.nextContainer == "" {
		r.previous, r.observations = r.observations, map[string]observation{}
	}
	hashes, err := r.hashNextPage(source)
	if err != nil {
		return nil, err
	}
	for number, recordsHash := range hashes {
		container, _, err := source.GetContainer(number)
		if err != nil {
			return nil, err
		}
		state := [4]uint64{recordsHash, container.LastIndex, source.Clock.Config.Epoch}
		if container.Offer.IsOpen(source.Clock) {
			state[3] = container.Offer.Index
		}
		observed, previous := observation{stateHash: maphash.Comparable(stateSeed, state)}, r.previous[number]
		isUnchanged, isFull := observed.stateHash == previous.stateHash, len(r.observations) == maxObservedCount
		observed.hasRun = isUnchanged && previous.hasRun
		if (isUnchanged && !observed.hasRun) || isFull {
			due = append(due, number)
		}
		if !isFull {
			r.observations[number] = observed
		}
	}
	return due, nil
}

// hashNextPage returns, for each container of the page, a hash of the keys and the versions of its waiting reports.
func (r *Resumer) hashNextPage(source *custodyquery.Source) (map[string]uint64, error) {
	hashes, startContainer := map[string]uint64{}, r.nextContainer
	r.nextContainer = ""
	visitKey := func(suffix, value []byte) bool {
		number, _, _ := strings.Cut(string(suffix), "/")
		if _, isKnown := hashes[number]; !isKnown && len(hashes) == maxActiveContainerCount {
			r.nextContainer = number
			return false
		}
		hashes[number] += maphash.Bytes(stateSeed, suffix) + maphash.Bytes(stateSeed, value)
		return true
	}
	return hashes, source.Query.GetScan(records.Name).ScanPrefix(WaitingPrefix, startContainer, visitKey)
}

// RunReports runs, as company, the waiting reports of a result of ListDueContainers.
func (r *Resumer) RunReports(ctx context.Context, node Node, company string, numbers []string) error {
	started := newRunner(node, company, &nerovav1.ImportRequest{Waiting: true})
	for _, number := range numbers {
		started.addContainer(number).hasWaitingRows = true
	}
	if err := started.runRounds(ctx, started.containers); err != nil {
		return err
	}
	for _, number := range numbers {
		if observed, found := r.observations[number]; found {
			r.observations[number] = observation{stateHash: observed.stateHash, hasRun: true}
		}
	}
	return nil
}
