// Package importer brings the ledger to what the rows of a file say, and moves nothing twice.
//
// It runs on a node. It looks for each row's move in the projection of the container's history, and then sends the
// move, a correction or nothing. Custody's own contract predicts the outcome first. Private records keep each row's
// other cells, identify the rows that have no event time, and hold the reports that must wait.
package importer

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
)

const (
	// MaxContainerRowCount limits a file's rows for one container, which commit one after another.
	MaxContainerRowCount = 1000
	// maxActiveContainerCount is the number of containers in progress, and on one page of the waiting list.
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
	EncodeOperation(kind custody.Kind, arguments *nerovav1.CustodyOperation) ([]byte, error)
	// ReserveMemory adds byteCount to what the request holds until it ends.
	ReserveMemory(byteCount int) error
}

// runner holds what the rows of one request share.
type runner struct {
	node    Node
	company string
	request *nerovav1.ImportRequest

	containers        []*containerImport
	containerByNumber map[string]*containerImport
	// backupSize, unless nil, is the size of the shared chain in the earliest backup that the company has restored.
	backupSize *uint64

	// planMutex guards the memory that the present round's steps take, and the most that any round has reserved.
	planMutex                    sync.Mutex
	planBytes, reservedPlanBytes int
}

// Run imports request.Rows, or the waiting reports, as company. An error stops the import. If rows had been started,
// there is a response as well, which has a result for every row.
func Run(
	ctx context.Context, node Node, company string, request *nerovav1.ImportRequest,
) (*nerovav1.ImportResponse, error) {
	r := &runner{node: node, company: company, request: request, containerByNumber: map[string]*containerImport{}}
	rows := make([]*row, len(request.Rows))
	for index, source := range request.Rows {
		rows[index] = r.addRow(source)
	}
	response := &nerovav1.ImportResponse{}
	err := node.Query(ctx, func(source *custodyquery.Source) (err error) {
		response.NextContainer, err = r.findWaitingContainers(source)
		return cmp.Or(err, r.readBackupSize(source, rows))
	})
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
		if !container.isFinished() {
			container.failRemainingRows("not submitted, because the import stopped: " + response.StopReason)
		}
		response.ResumedRows = append(response.ResumedRows, container.describeResumedRows()...)
	}
	for _, finished := range rows {
		response.Rows = append(response.Rows, finished.describeResult())
	}
	if request.Waiting {
		response.Rows, response.ResumedRows = response.ResumedRows, nil
	}
	response.Status = summarizeResults(response.Rows)
	return response, err
}

// addRow adds source to its container, or returns it with the result of an invalid row.
func (r *runner) addRow(source *nerovav1.ImportRow) *row {
	added, err := r.newRow(source, r.request.FileName, r.request.Batch)
	if err == nil {
		added.operations = r.node.GetAllowedOperations()
		container := r.addContainer(added.container)
		if len(container.rows) < MaxContainerRowCount {
			container.rows = append(container.rows, added)
			return added
		}
		err = fmt.Errorf("the file has over %d rows for this container; split it", MaxContainerRowCount)
	}
	return &row{ImportRow: source, result: newResult(StatusInvalid, "", "%v", err)}
}

func (r *runner) addContainer(number string) *containerImport {
	container := r.containerByNumber[number]
	if container == nil {
		container = &containerImport{number: number}
		r.containerByNumber[number] = container
		r.containers = append(r.containers, container)
	}
	return container
}

// findWaitingContainers marks the request's containers that have waiting reports. For a request of the waiting list it
// adds one page of such containers, and returns the first of the next page.
func (r *runner) findWaitingContainers(source *custodyquery.Source) (nextContainer string, err error) {
	visitKey := func(suffix, _ []byte) bool {
		number, _, _ := strings.Cut(string(suffix), "/")
		switch isKnown := r.containerByNumber[number] != nil; {
		case isKnown || (r.request.Waiting && len(r.containers) < maxActiveContainerCount):
			r.addContainer(number).hasWaitingRows = true
		case r.request.Waiting:
			nextContainer = number
		}
		return nextContainer == ""
	}
	err = source.Query.GetScan(records.Name).ScanPrefix(WaitingPrefix, r.request.StartContainer, visitKey)
	return nextContainer, err
}

func (r *row) describeResult() *nerovav1.ImportResult {
	r.result.Line, r.result.Segment = r.GetLine(), r.GetSegment()
	r.result.Container = cmp.Or(r.container, r.GetShared().GetContainer())
	return r.result
}

// describeResumedRows returns the results of the waiting reports that the request's own rows do not repeat.
func (c *containerImport) describeResumedRows() (results []*nerovav1.ImportResult) {
	if len(c.rows) == 0 && c.failure != "" {
		return []*nerovav1.ImportResult{{Container: c.number, Status: StatusFailed, Reason: c.failure}}
	}
	for _, resumed := range c.rows {
		isRepetition := func(own *row) bool {
			return own.waitingKey == "" && own.key == resumed.key && own.Report.GetFunction() == resumed.Report.Function
		}
		if resumed.waitingKey != "" && !slices.ContainsFunc(c.rows, isRepetition) {
			resumed.result.File = resumed.file
			results = append(results, resumed.describeResult())
		}
	}
	return results
}
