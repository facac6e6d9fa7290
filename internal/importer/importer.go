// Package importer brings the ledger to what the rows of files say, and moves nothing twice.
//
// It runs on a node, and does the I/O around two pure packages. Each row is stored as a private fact. Package resolver
// derives a container's desired moves from all its facts, and package reconciler finds the operations that the ledger
// lacks. Each operation is stored before it is sent, so that any later import can settle it.
package importer

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/internal/importer/importfile"
	"github.com/nerova-freight/ledger/internal/importer/reconciler"
)

const (
	// MaxContainerRowCount limits a file's rows for one container, which commit one after another.
	MaxContainerRowCount = 1000
	// maxActiveContainerCount is the number of containers in progress, and on one page of a response without a file.
	maxActiveContainerCount = nerovav1.MaxTransactionCount
)

// Node is a node under the credential of one request. Its methods are safe for concurrent use.
type Node interface {
	// Query calls read with a prefix of the ledger that includes the results of all earlier calls of Submit.
	Query(ctx context.Context, read func(*custodyquery.Source) error) error
	// Submit returns an error only if nothing was written. An empty requestID stands for a new one.
	Submit(ctx context.Context, requestID string, transactions []*nerovav1.Transaction) (*nerovav1.SubmitResponse, error)
	AuthorizeWrite(transaction *nerovav1.Transaction) error
	// GetAllowedOperations returns the operations of the credential's scope, or nothing if it has no such limit.
	GetAllowedOperations() []string
	// GetDecisionID returns the id that the client gives to each attempt of one decision, or "".
	GetDecisionID() string
	EncodeOperation(kind custody.Kind, arguments *nerovav1.CustodyOperation) ([]byte, error)
	// ReserveMemory adds byteCount to what the request holds until it ends.
	ReserveMemory(byteCount int) error
}

// runner holds what the containers of one request share.
type runner struct {
	node    Node
	company string
	request *nerovav1.ImportRequest
	// flags has the request's options that a source can hold. With set_source it is the new source.
	flags *importfile.Source

	containers        []*containerImport
	containerByNumber map[string]*containerImport
	// backupSize, unless nil, is the size of the shared chain in the earliest backup that the company has restored.
	backupSize *uint64

	// memoryMutex guards the memory that the unfinished containers take, and the most that they have reserved.
	memoryMutex              sync.Mutex
	usedBytes, reservedBytes int
}

// Run executes request, whose file has been replaced by its rows, as company. An error stops the import. If containers
// had been started, there is a response as well, which has a result for every row.
func Run(
	ctx context.Context, node Node, company string, request *nerovav1.ImportRequest,
) (*nerovav1.ImportResponse, error) {
	r := &runner{node: node, company: company, request: request, containerByNumber: map[string]*containerImport{}}
	response := &nerovav1.ImportResponse{}
	rows, err := r.prepareRequest(ctx, response)
	if err == nil {
		err = node.Query(ctx, func(source *custodyquery.Source) (err error) {
			response.NextContainer, err = r.findContainers(source)
			return cmp.Or(err, r.readBackupSize(source))
		})
	}
	if err != nil {
		return nil, err
	}
	for active := range slices.Chunk(r.containers, maxActiveContainerCount) {
		if err == nil {
			err = r.runRounds(ctx, slices.Clone(active))
		}
	}
	response.StopReason = status.Convert(err).Message()
	for _, container := range r.containers {
		if !container.isFinished {
			container.failRows(reconciler.StatusFailed, stopPrefix+response.StopReason)
		}
		response.ResumedRows = append(response.ResumedRows, container.resumedResults...)
	}
	for _, finished := range rows {
		response.Rows = append(response.Rows, finished.describeResult())
	}
	if request.Waiting || request.SetSource {
		response.Rows, response.ResumedRows = response.ResumedRows, nil
	}
	summarizeRows(response)
	return response, err
}

// checkRuleVersion refuses an import under a rule version whose entries can reach the wrong readers.
func checkRuleVersion(source *custodyquery.Source) error {
	if source.Clock.Config.HasRuleVersion(consortium.RuleVersion5) {
		return nil
	}
	return status.Errorf(codes.FailedPrecondition, "an import needs rule version %d, but the consortium has an earlier "+
		`one; its voters must run "nerova governance upgrade-rules"`, consortium.RuleVersion5)
}

// prepareRequest stores the sources that the request declares, and returns its rows.
func (r *runner) prepareRequest(ctx context.Context, response *nerovav1.ImportResponse) (rows []*row, err error) {
	if r.flags, err = parseRequestSource(ctx, r.request); err != nil {
		return nil, cmp.Or(ctx.Err(), newInvalidArgument(err))
	}
	if err := r.node.Query(ctx, checkRuleVersion); err != nil {
		return nil, err
	}
	switch {
	case r.request.SetSource:
		response.SourceStored, err = r.setSource(ctx)
		return nil, err
	case r.request.Resolve != "":
		return r.addDecision()
	}
	for _, source := range r.request.Rows {
		rows = append(rows, r.addRow(source))
	}
	return rows, r.declareSources(ctx, rows)
}

// addRow adds source to its container, or returns it with the result of an invalid row.
func (r *runner) addRow(source *nerovav1.ImportRow) *row {
	added, err := r.newRow(source)
	if err == nil {
		container := r.addContainer(added.container)
		if len(container.rows) < MaxContainerRowCount {
			container.rows = append(container.rows, added)
			return added
		}
		err = fmt.Errorf("the file has over %d rows for this container; split it", MaxContainerRowCount)
	}
	return &row{ImportRow: source, result: reconciler.NewResult(reconciler.StatusInvalid, "", "%v", err)}
}

func (r *runner) addContainer(number string) *containerImport {
	container := r.containerByNumber[number]
	if container == nil {
		container = &containerImport{runner: r, number: number, sentResults: map[string]*nerovav1.ImportResult{}}
		r.containerByNumber[number] = container
		r.containers = append(r.containers, container)
	}
	return container
}

// findContainers adds one page of containers to a request without rows, and returns the first of the next page. It also
// marks the containers that can have records of format 1 or 2.
func (r *runner) findContainers(source *custodyquery.Source) (nextContainer string, err error) {
	scan := source.Query.GetScan(records.Name)
	addKey := func(suffix, _ []byte) bool {
		number, _, _ := strings.Cut(string(suffix), "/")
		if r.containerByNumber[number] == nil && len(r.containers) == maxActiveContainerCount {
			nextContainer = number
			return false
		}
		r.addContainer(number)
		return true
	}
	if r.request.SetSource {
		err = scan.ScanPrefix(IndexPrefix, r.request.StartContainer, addKey)
	} else if r.request.Waiting {
		err = scan.ScanPrefix(WaitingPrefix, r.request.StartContainer, addKey)
	}
	return nextContainer, cmp.Or(err, r.markLegacyContainers(source))
}

// addMemory changes the memory that the containers take by byteCount. Later containers reuse that of finished ones.
func (r *runner) addMemory(byteCount int) error {
	r.memoryMutex.Lock()
	defer r.memoryMutex.Unlock()
	if r.usedBytes += byteCount; r.usedBytes <= r.reservedBytes || byteCount <= 0 {
		return nil
	}
	if err := r.node.ReserveMemory(r.usedBytes - r.reservedBytes); err != nil {
		return err
	}
	r.reservedBytes = r.usedBytes
	return nil
}
