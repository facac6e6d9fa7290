package server

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/proof/prover"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/receipt"
)

// GetReceipt implements nerovav1.LedgerServer.
func (a *ledgerAPI) GetReceipt(ctx context.Context, request *nerovav1.GetReceiptRequest) (*nerovav1.Receipt, error) {
	if (request.Position == "") == (request.Container == "") {
		return nil, status.Error(codes.InvalidArgument, "set exactly one of position and container")
	}
	ctx, setHeader := deferPositionHeader(ctx)
	defer setHeader()
	if request.Container != "" {
		return a.getHistoryReceipt(ctx, request)
	}
	return a.getEntryReceipt(ctx, request)
}

// getEntryReceipt first sends a batch that holds only an anchor, if none covers a private entry yet.
func (a *ledgerAPI) getEntryReceipt(
	ctx context.Context, request *nerovav1.GetReceiptRequest,
) (*nerovav1.Receipt, error) {
	position, err := a.parsePosition("position", request.Position)
	if err == nil {
		err = a.waitForLineage(ctx, position)
	}
	if err != nil {
		return nil, err
	}
	lacksAnchor := false
	prove := func(query *replica.Query) (*receipt.Receipt, error) {
		if err := checkEntryExists(query, "position", position); err != nil {
			return nil, err
		}
		built, err := prover.ProveEntry(ctx, query, getScope(position), position.Index)
		if errors.Is(err, prover.ErrNoTransaction) {
			return nil, newInvalidArgument("position", err)
		}
		lacksAnchor = errors.Is(err, prover.ErrNoAnchor)
		return built, err
	}
	response, err := a.readReceipt(ctx, request, prove)
	if !lacksAnchor {
		return response, err
	}
	if getCredential(ctx).checkLevel(token.LevelWrite) != nil {
		return nil, status.Errorf(codes.PermissionDenied, "%v; sending one needs a credential of level write",
			prover.ErrNoAnchor)
	}
	if err := a.service.SendEmptyBatch(ctx); errors.Is(err, service.ErrBatchNotCertified) {
		return nil, convertProverError(prover.ErrNoAnchor)
	} else if err != nil {
		return nil, convertError(err)
	}
	return a.readReceipt(ctx, request, prove)
}

// readReceipt returns the receipt that prove builds. A write can be acknowledged before its certificate is committed,
// so if the receipt needs an applied entry that has none, it waits for that certificate and calls prove again.
// The batch of a private entry's anchor can be in any later slot, so an entry is proved again after each certificate.
func (a *ledgerAPI) readReceipt(
	ctx context.Context, request *nerovav1.GetReceiptRequest, prove func(*replica.Query) (*receipt.Receipt, error),
) (*nerovav1.Receipt, error) {
	var certifiedSize, awaitedSize uint64
	read := func(query *replica.Query) (*nerovav1.Receipt, error) {
		certifiedSize = query.GetProgress().Certificate.Size
		built, err := prove(query)
		if errors.Is(err, prover.ErrNotCertified) {
			awaitedSize = query.GetProgress().Applied.Size
		}
		if err != nil {
			return nil, convertProverError(err)
		}
		if err := checkCopiedValues(built, request.Disclose); err != nil {
			return nil, err
		}
		if err := a.discloseDetails(query, built, request.Disclose); err != nil {
			return nil, err
		}
		return &nerovav1.Receipt{Document: built.Encode()}, nil
	}
	if response, err := runScan(ctx, a, request, read); awaitedSize == 0 {
		return response, err
	}
	waitContext, cancel := context.WithTimeout(ctx, service.CertificateTimeout)
	defer cancel()
	for waitContext.Err() == nil && a.service.WaitForCertifiedSize(waitContext, awaitedSize) == nil {
		awaitedSize = 0
		if response, err := runScan(ctx, a, request, read); awaitedSize == 0 || request.Container != "" {
			return response, err
		}
		awaitedSize = certifiedSize + 1
	}
	return nil, convertError(convertProverError(prover.ErrNotCertified))
}

func convertProverError(err error) error {
	for _, temporary := range []error{prover.ErrNoAnchor, prover.ErrNotCertified, prover.ErrNoCommitment} {
		if errors.Is(err, temporary) {
			return status.Errorf(codes.Unavailable,
				"%v; the receipt needs the signatures of the other companies, so repeat it once shared writes commit", err)
		}
	}
	if errors.Is(err, prover.ErrTooLong) {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	return err
}

// checkCopiedValues refuses the receipt of a private entry that holds more of a record than its transaction, unless
// positions has discloseAll. The proof needs all bytes of the entry.
func checkCopiedValues(built *receipt.Receipt, positions []string) error {
	if built.Private == nil || slices.Contains(positions, discloseAll) {
		return nil
	}
	entry, err := ledger.DecodeEntry(built.Private.Entry.Data)
	if copied := records.ListCopiedValues(&entry); len(copied) > 0 {
		return status.Errorf(codes.FailedPrecondition, "the entry increments the record %+q, so its receipt reveals that "+
			"record's whole value; set disclose to %q (--disclose all) to accept that", copied[0].Key, discloseAll)
	}
	return err
}

// DescribeReceiptEntries returns the entries of a verified receipt as the API
// presents entries, the disclosed private one last.
func DescribeReceiptEntries(verified *receipt.Verified) []*nerovav1.Entry {
	progress := replica.Progress{
		Keyring:     &consortium.Keyring{Config: verified.Config},
		Certificate: ledger.Certificate{Checkpoint: verified.Checkpoint},
	}
	var described []*nerovav1.Entry
	for index := range verified.Entries {
		described = append(described, describeReceiptEntry(progress, contract.Shared, &verified.Entries[index]))
	}
	if projection := verified.ProjectHistory(); projection != nil {
		for index, entry := range described {
			entry.CustodyStatus = describeCustodyStatus(verified.Config, &projection.Records[index])
		}
	}
	if entry := verified.Private; entry != nil {
		// A receipt does not show the lineage, so the position and a version that depends on it are left out.
		progress.Company = entry.Origin
		private := describeReceiptEntry(progress, contract.Private, entry)
		private.Position, private.Links = "", nil
		if private.Result != nil {
			private.Result.Position = ""
			if (replica.Rules{Version: entry.RuleVersion}).HasLineages() {
				private.Result.Version = 0
			}
		}
		described = append(described, private)
	}
	return described
}

func describeReceiptEntry(progress replica.Progress, scope contract.Scope, entry *receipt.Entry) *nerovav1.Entry {
	offline := describer{progress: progress, open: func(decoded *custody.HistoryEntry) error {
		entry.AddDisclosedDetails(decoded)
		return nil
	}}
	described, _ := offline.describeEntry(scope, entry.Index, &entry.Entry, false) // Only open can fail.
	return described
}
