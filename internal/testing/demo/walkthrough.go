package demo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
)

// Every cluster of at least MinCompanyCount companies has these.
const (
	carrier      = "carrier1"
	otherCarrier = "carrier2"
	port         = "port1"
	customs      = "customs1"
)

const (
	containerNumber = "CSQU3054383"
	bookingKey      = "booking/NRV-1042"
	shipperName     = "Tulip Exports BV"
	bookingValue    = `{"shipper":"` + shipperName + `","container":"` + containerNumber + `","usd":1850}`
)

// walkthrough performs single operations, and fails on any unexpected answer.
type walkthrough struct {
	output  io.Writer
	clients map[string]*client.Client
	// sharedPosition is the latest shared entry that a step wrote.
	sharedPosition string
}

func runWalkthrough(ctx context.Context, localCluster *cluster.Cluster, output io.Writer) error {
	w := &walkthrough{output: output, clients: map[string]*client.Client{}}
	for _, company := range localCluster.Companies {
		opened, err := client.New(company.Profile, client.Options{})
		if err != nil {
			return err
		}
		defer opened.Close()
		w.clients[company.Name] = opened
	}
	fmt.Fprintf(output, "\n2. Container %s moves across companies\n", containerNumber)
	if err := w.followContainer(ctx); err != nil {
		return err
	}
	fmt.Fprintf(output, "\n3. A booking stays inside %s\n", carrier)
	return w.showPrivacy(ctx, localCluster.ListCompanyNames())
}

// submit sends one transaction, requires the rejection expectedCode or else a commit, and prints a line.
func (w *walkthrough) submit(
	ctx context.Context, company, description string, transaction *nerovav1.Transaction, expectedCode string,
) error {
	startTime := time.Now()
	response, err := w.clients[company].Submit(ctx, transaction)
	if err != nil {
		return fmt.Errorf("%s %s: %w", company, description, err)
	}
	result := response.Results[0]
	if result.Code != expectedCode {
		return fmt.Errorf("%s %s: got the rejection code %q, expected %q: %s", company, description, result.Code,
			expectedCode, result.Reason)
	}
	if transaction.IsShared() {
		w.sharedPosition = result.Position
	}
	fmt.Fprintf(w.output, "   %-9s %-38s %-9s %-12s %4d ms\n", company, description, result.Status, result.Position,
		time.Since(startTime).Milliseconds())
	if result.Reason != "" {
		fmt.Fprintf(w.output, "             (%s)\n", result.Reason)
	}
	return nil
}

func (w *walkthrough) followContainer(ctx context.Context) error {
	newHandoff := func(receiver, eventType string) *nerovav1.Transaction {
		return client.Handoff(&client.Custody{
			Container: containerNumber, To: receiver, EventType: eventType, Location: "NLRTM", Seals: []string{"0048213"},
		})
	}
	for _, step := range []struct {
		company, description string
		transaction          *nerovav1.Transaction
		expectedCode         string
	}{
		{carrier, "registers it", client.Register(&client.Custody{Container: containerNumber}), ""},
		{carrier, "hands it to " + port, newHandoff(port, "DISC"), ""},
		{carrier, "tries to hand it to " + otherCarrier + " too", newHandoff(otherCarrier, "DISC"), custody.CodeNotHolder},
		{
			customs, "places a hold",
			client.Hold(&client.Custody{Container: containerNumber, Remark: "selected for a scan"}), "",
		},
		{port, "tries to hand it to " + otherCarrier, newHandoff(otherCarrier, "LOAD"), custody.CodeOnHold},
		{customs, "lifts the hold", client.Release(&client.Custody{Container: containerNumber}), ""},
		{port, "hands it to " + otherCarrier, newHandoff(otherCarrier, "LOAD"), ""},
	} {
		if err := w.submit(ctx, step.company, step.description, step.transaction, step.expectedCode); err != nil {
			return err
		}
	}
	expected := []string{"transferred", "released", "held", "transferred", "registered"}
	for name, reader := range w.clients {
		history, err := reader.GetHistory(ctx,
			&nerovav1.GetHistoryRequest{Container: containerNumber, MinimumPosition: w.sharedPosition})
		if err != nil {
			return fmt.Errorf("read the history from %s: %w", name, err)
		}
		// The automatic disclosure of the hold's remark can commit at any later position.
		history.Entries = slices.DeleteFunc(history.Entries, func(entry *nerovav1.Entry) bool {
			return entry.GetResult().GetAction() == custody.ActionDisclosed.String()
		})
		isExpected := slices.EqualFunc(history.Entries, expected, func(entry *nerovav1.Entry, action string) bool {
			return entry.GetResult().GetAction() == action
		})
		if !isExpected || history.Entries[0].Position != w.sharedPosition ||
			history.Entries[0].Result.Holder != otherCarrier {
			return fmt.Errorf("%s shows the history %v, expected the actions %v", name, history.Entries, expected)
		}
	}
	fmt.Fprintf(w.output, "   All %d companies show the same %d entries in its history, and %s as the holder.\n",
		len(w.clients), len(expected), otherCarrier)
	return nil
}

func (w *walkthrough) showPrivacy(ctx context.Context, companies []string) error {
	if err := w.submit(ctx, carrier, "writes "+bookingKey, client.Put(bookingKey, []byte(bookingValue)), ""); err != nil {
		return err
	}
	// The next batch carries an anchor of the booking, which is all that leaves the company.
	remark := client.Remark(&client.Custody{Container: containerNumber, Remark: "documents complete"})
	if err := w.submit(ctx, carrier, "adds a shared remark", remark, ""); err != nil {
		return err
	}
	for _, name := range companies {
		record, err := w.clients[name].GetRecord(ctx,
			&nerovav1.GetRecordRequest{Key: bookingKey, MinimumPosition: w.sharedPosition})
		if err != nil && !errors.Is(err, client.ErrNotFound) {
			return fmt.Errorf("read the booking from %s: %w", name, err)
		}
		isInLedger, err := w.searchLedger(ctx, name)
		if err != nil {
			return err
		}
		if isOwner := name == carrier; isOwner != isInLedger || isOwner != (string(record.GetValue()) == bookingValue) {
			return fmt.Errorf("%s has the record %q, and a search of its ledger gives %t; expected the booking only at %s", name,
				record.GetValue(), isInLedger, carrier)
		}
	}
	fmt.Fprintf(w.output, "   %s reads back %s\n", carrier, bookingValue)
	fmt.Fprintf(w.output, "   The other %d companies get \"not found\", and no entry of their ledgers contains %q.\n",
		len(companies)-1, shipperName)
	return nil
}

// searchLedger reports whether the stored bytes of any entry of company's ledger contain shipperName.
func (w *walkthrough) searchLedger(ctx context.Context, company string) (bool, error) {
	for request := (&nerovav1.ListEntriesRequest{IncludeRaw: true}); ; {
		page, err := w.clients[company].ListEntries(ctx, request)
		if err != nil {
			return false, fmt.Errorf("read the ledger of %s: %w", company, err)
		}
		isFound := slices.ContainsFunc(page.Entries, func(entry *nerovav1.Entry) bool {
			return bytes.Contains(entry.Raw, []byte(shipperName))
		})
		if isFound || page.AtEnd {
			return isFound, nil
		}
		request.After = page.Cursor
	}
}
