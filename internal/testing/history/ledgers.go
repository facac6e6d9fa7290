package history

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// digestRunLength is the number of entries under one of Ledger.Digests.
	digestRunLength = 1 << 14
	pageSize        = 5000
)

// readChainEnds returns the last position of each company's private chain, and
// of the longest shared chain under the empty name.
func (r *recorder) readChainEnds(ctx context.Context) (map[string]ledger.Position, error) {
	ends := map[string]ledger.Position{}
	for company, reader := range r.clients {
		page, err := reader.ListEntries(ctx,
			&nerovav1.ListEntriesRequest{View: nerovav1.View_PRIVATE, PageSize: 1, Linearizable: true})
		if err == nil {
			ends[company], err = ledger.ParsePosition(page.NodePosition)
		}
		var status *nerovav1.NodeStatus
		if err == nil {
			status, err = reader.GetStatus(ctx)
		}
		if err != nil {
			return nil, fmt.Errorf("read the end of the ledger of %s: %w", company, err)
		}
		ends[""] = ledger.Position{Index: max(ends[""].Index+1, status.SharedSize) - 1}
	}
	return ends, nil
}

// writeLedgers reads, from every node, the entries after startPositions.
func (r *recorder) writeLedgers(ctx context.Context, startPositions map[string]ledger.Position) error {
	endPositions, err := r.readChainEnds(ctx)
	if err != nil {
		return err
	}
	for _, nodes := range r.nodeSets {
		if _, err := nodes.refreshEndpoints(); err != nil {
			return err
		}
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, company := range r.companies {
		for index, node := range r.nodeSets[company].listEndpoints() {
			group.Go(func() error {
				reader, err := client.New(node.profile, client.Options{RequestTimeout: r.options.RecoveryTimeout})
				if err != nil {
					return err
				}
				result := &Ledger{Company: company, Node: node.name, Digests: map[string]string{}}
				for _, chain := range []string{company, ""} {
					if err := r.scanChain(ctx, reader, startPositions[chain], endPositions[chain], result); err != nil {
						result.Error = err.Error()
						break
					}
				}
				if index > 0 {
					result.Writes = nil
				}
				r.output.writeLine(line{Ledger: result})
				return reader.Close()
			})
		}
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// scanChain adds the entries after start, through end, to result.
func (r *recorder) scanChain(
	ctx context.Context, reader *client.Client, start, end ledger.Position, result *Ledger,
) error {
	request := &nerovav1.ListEntriesRequest{
		View: nerovav1.View_PRIVATE, MinimumPosition: end.String(), IncludeRaw: true, PageSize: pageSize,
	}
	if end.IsShared() {
		request.View = nerovav1.View_SHARED
	}
	hasher, ownPrefix := sha256.New(), []byte(r.formatPrivatePrefix(result.Company))
	for position := start; position.Index < end.Index; {
		request.After = position.String()
		page, err := reader.ListEntries(ctx, request)
		if err != nil {
			return err
		}
		if len(page.Entries) == 0 {
			return fmt.Errorf("the chain ends at %s, expected %s", position, end)
		}
		for _, entry := range page.Entries[:min(uint64(len(page.Entries)), end.Index-position.Index)] {
			expectedIndex := position.Index + 1
			if position, err = ledger.ParsePosition(entry.Position); err != nil || position.Index != expectedIndex {
				return fmt.Errorf("the chain continues at %q, expected index %d", entry.Position, expectedIndex)
			}
			hasher.Write(entry.Raw)
			if position.Index%digestRunLength == 0 || position.Index == end.Index {
				result.Digests[position.String()] = hex.EncodeToString(hasher.Sum(nil)[:16])
				hasher.Reset()
			}
			if count := bytes.Count(entry.Raw, []byte(r.privateMarker)); count > 0 &&
				(end.IsShared() || count != bytes.Count(entry.Raw, ownPrefix)) {
				result.LeakedPositions = append(result.LeakedPositions, position.String())
			}
			if token := r.findToken(entry.Transaction); token != "" {
				// The entry's strings alias the whole page.
				outcome := convertResult(entry.Result)
				outcome.Position, outcome.Holder = position.String(), strings.Clone(outcome.Holder)
				result.Writes = append(result.Writes,
					LedgerWrite{Token: strings.Clone(token), Origin: strings.Clone(entry.Origin), Outcome: outcome})
			}
		}
	}
	return nil
}

// findToken returns the token of a write of this recording, or "".
func (r *recorder) findToken(transaction *nerovav1.Transaction) string {
	put := cmp.Or(transaction.GetPut(), cmp.Or(transaction.GetUpdate().GetPuts()...))
	if strings.HasPrefix(put.GetKey(), r.privateMarker) {
		return string(put.Value)
	}
	if _, arguments := transaction.GetCustody(); strings.HasPrefix(arguments.GetRemark(), r.sharedMarker) {
		return arguments.Remark
	}
	return ""
}
