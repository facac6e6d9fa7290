package server

import (
	"context"
	"errors"
	"fmt"

	"github.com/google/uuid"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/proof/prover"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/receipt"
)

// GetReceipt implements nerovav1.LedgerServer. For a private entry that no
// anchor covers yet, it first sends a batch that holds only an anchor.
func (a *ledgerAPI) GetReceipt(ctx context.Context, request *nerovav1.GetReceiptRequest) (*nerovav1.Receipt, error) {
	if (request.Position == "") == (request.Container == "") {
		return nil, status.Error(codes.InvalidArgument, "set exactly one of position and container")
	}
	ctx, setHeader := deferPositionHeader(ctx)
	defer setHeader()
	response, lacksAnchor, err := a.readReceipt(ctx, request)
	if !lacksAnchor {
		return response, err
	}
	if getCredential(ctx).checkLevel(token.LevelWrite) != nil {
		return nil, status.Errorf(codes.PermissionDenied, "%v; sending one needs a credential of level write", prover.ErrNoAnchor)
	}
	if _, err := a.service.SubmitAndWait(ctx, service.Request{ID: uuid.NewString(), IsAnchorOnly: true}, service.CertificateTimeout); err != nil {
		return nil, convertError(err)
	}
	response, _, err = a.readReceipt(ctx, request)
	return response, err
}

// readReceipt builds the receipt. A write can be acknowledged before its
// certificate is committed, so if the receipt needs an applied entry that has
// none, it waits for that certificate and builds the receipt again.
func (a *ledgerAPI) readReceipt(ctx context.Context, request *nerovav1.GetReceiptRequest) (response *nerovav1.Receipt, lacksAnchor bool, err error) {
	var awaitedSize uint64
	read := func(query *replica.Query) (*nerovav1.Receipt, error) {
		built, isComplete, err := a.buildReceipt(ctx, query, request)
		if errors.Is(err, prover.ErrNotCertified) || err == nil && !isComplete {
			awaitedSize = query.GetProgress().Applied.Size
		}
		switch lacksAnchor = errors.Is(err, prover.ErrNoAnchor); {
		case lacksAnchor || errors.Is(err, prover.ErrNotCertified):
			return nil, fmt.Errorf("%w: %w", service.ErrUnavailable, err)
		case errors.Is(err, prover.ErrTooLong):
			return nil, status.Error(codes.FailedPrecondition, err.Error())
		case err != nil:
			return nil, err
		}
		return &nerovav1.Receipt{Document: built.Encode()}, nil
	}
	if response, err = runScan(ctx, a, request, read); awaitedSize == 0 {
		return response, lacksAnchor, err
	}
	waitContext, cancel := context.WithTimeout(ctx, service.CertificateTimeout)
	defer cancel()
	if _, err := a.service.WaitForProgress(waitContext, func(progress *replica.Progress) bool { return progress.Certificate.Size >= awaitedSize }); err != nil {
		return nil, false, convertError(fmt.Errorf("%w: %w", service.ErrUnavailable, prover.ErrNotCertified))
	}
	response, err = runScan(ctx, a, request, read)
	return response, lacksAnchor, err
}

// buildReceipt sets isComplete unless it left out a container's latest entries,
// which have no certificate yet.
func (a *ledgerAPI) buildReceipt(ctx context.Context, query *replica.Query, request *nerovav1.GetReceiptRequest) (built *receipt.Receipt, isComplete bool, err error) {
	if request.Container != "" {
		container, err := findContainer(query, request.Container)
		if err != nil {
			return nil, false, err
		}
		isComplete = container.LastIndex < query.GetProgress().Certificate.Size
		built, err = prover.ProveHistory(ctx, query, &container)
		return built, isComplete, err
	}
	position, err := a.parsePosition("position", request.Position)
	if err != nil {
		return nil, false, err
	}
	built, err = prover.ProveEntry(ctx, query, getScope(position), position.Index)
	return built, true, err
}

// DescribeReceiptEntries returns the entries of a verified receipt as the API
// presents entries, the disclosed private one last.
func DescribeReceiptEntries(verified *receipt.Verified) []*nerovav1.Entry {
	progress := &replica.Progress{Certificate: ledger.Certificate{Checkpoint: verified.Checkpoint}}
	var described []*nerovav1.Entry
	for _, entry := range verified.Entries {
		described = append(described, describeEntry(progress, contract.Shared, entry.Index, &entry.Entry, false))
	}
	if entry := verified.Private; entry != nil {
		// A receipt does not show the generation, so the position is left out.
		progress.Company, progress.GenerationStarts = entry.Origin, []uint64{0}
		private := describeEntry(progress, contract.Private, entry.Index, &entry.Entry, false)
		private.Position, private.Links = "", nil
		if private.Result != nil {
			private.Result.Position = ""
		}
		described = append(described, private)
	}
	return described
}
