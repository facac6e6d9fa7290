package history

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/testing/bench"
	"github.com/nerova-freight/ledger/internal/testing/bench/ledgerbench"
)

const (
	privateWorkerCount = 3
	sharedWorkerCount  = 2
	// MaxDuration limits a recording, which Check holds in memory.
	MaxDuration = 2 * time.Hour
	// DefaultRecoveryTimeout is the default of Options.RecoveryTimeout.
	DefaultRecoveryTimeout = 2 * time.Minute
)

// Options configures Record.
type Options struct {
	// Load selects the consortium, and describes the background load and the
	// companies that misbehave throughout.
	Load ledgerbench.Options
	// Rate is the background load in writes a second; 0 means none.
	Rate float64
	// Duration is the time after which no new fault starts. If it is 0, each of Faults is injected once.
	Duration time.Duration
	// Stop, unless nil, ends the wait for Duration when it is closed. The recording is still complete.
	Stop <-chan struct{}
	// Faults are names from ListFaultNames. They need Load.Cluster.
	Faults []string
	// Seed determines the faults, their targets and their lengths.
	Seed uint64
	// RecoveryTimeout bounds each wait for progress, for a node's recovery, and for the last outcomes.
	RecoveryTimeout time.Duration
}

// Validate checks what does not depend on the consortium.
func (o *Options) Validate() error {
	for _, name := range o.Faults {
		if !slices.Contains(ListFaultNames(), name) {
			return fmt.Errorf("fault %q is not one of %v", name, ListFaultNames())
		}
	}
	switch {
	case o.Duration < 0 || o.Duration > MaxDuration || (o.Duration == 0 && len(o.Faults) == 0):
		return fmt.Errorf("duration is %s, expected more than 0 and at most %s", o.Duration, MaxDuration)
	case o.Rate < 0 || o.Rate > bench.MaxRate:
		return fmt.Errorf("rate is %v, expected 0 to %d", o.Rate, bench.MaxRate)
	case o.RecoveryTimeout <= 0:
		return fmt.Errorf("recovery timeout is %s, expected more than 0", o.RecoveryTimeout)
	}
	return nil
}

// recorder is the state of one recording.
type recorder struct {
	options   Options
	output    writer
	startTime time.Time
	// companies are the honest ones, whose clients are recorded.
	companies  []string
	nodeSets   map[string]*nodeSet
	clients    map[string]*client.Client
	faultCount int
	// customs can place holds. hasRuleVersion2 enables the operations and the encryption of that version.
	customs         []string
	hasRuleVersion2 bool
	// members read every operation. The node then adds no condition to protect its details, which the model lacks.
	members []string
	// participants are those of members that do not vote.
	participants []string
	// openHolds has a key [2]string{issuer, container} for each hold. A release can name none only while there is one.
	openHolds sync.Map
	// permanentlyByzantine misbehave throughout, and end.DishonestCompanies at any time.
	permanentlyByzantine []string
	end                  End

	// runID makes the keys and containers of this recording new.
	runID, privateMarker, sharedMarker string
	tokenCount                         atomic.Int64
	// progressTimes maps a progressKey to the latest Start of a write with a final answer.
	progressMutex sync.Mutex
	progressTimes map[progressKey]time.Duration
}

type progressKey struct {
	company  string
	isShared bool
}

// Record runs clients, load and faults, then reads every node's ledger, and
// writes the history to output. An error means that the recording is incomplete.
func Record(ctx context.Context, options Options, output io.Writer) (err error) {
	if err := options.Validate(); err != nil {
		return err
	}
	if len(options.Faults) > 0 && options.Load.Cluster == nil {
		return errors.New("faults can be injected only into a local cluster; on other machines, cause them while the " +
			"recording runs")
	}
	if options.Load.Log == nil {
		options.Load.Log = io.Discard
	}
	if options.Rate == 0 {
		options.Load.Config.HandoffFraction, options.Load.Config.BurstSize = 0, 0
	}
	session, err := ledgerbench.Open(ctx, options.Load)
	if err != nil {
		return err
	}
	runID := rand.Text()[:12]
	r := &recorder{
		options: options, output: writer{buffer: bufio.NewWriter(output)},
		permanentlyByzantine: session.ListByzantineCompanies(),
		nodeSets:             map[string]*nodeSet{}, clients: map[string]*client.Client{},
		progressTimes: map[progressKey]time.Duration{},
		runID:         runID, privateMarker: "history-" + runID + "/", sharedMarker: "check " + runID + " ",
	}
	defer func() { err = errors.Join(err, r.output.flush(), r.close(), session.Close()) }()
	if err := r.connect(session.ListHonestProfiles()); err != nil {
		return err
	}
	return r.record(ctx, session.GetRunner())
}

func (r *recorder) connect(profiles []*client.Profile) error {
	for _, profile := range profiles {
		r.companies = append(r.companies, profile.Company)
		opened, err := client.New(profile, client.Options{RequestTimeout: r.options.RecoveryTimeout})
		if err != nil {
			return err
		}
		r.clients[profile.Company] = opened
		r.nodeSets[profile.Company] = &nodeSet{profile: profile}
		if _, err := r.nodeSets[profile.Company].refreshEndpoints(); err != nil {
			return err
		}
	}
	return nil
}

func (r *recorder) close() (err error) {
	for company, opened := range r.clients {
		err = errors.Join(err, opened.Close(), r.nodeSets[company].close())
	}
	return err
}

func (r *recorder) logf(format string, arguments ...any) {
	fmt.Fprintf(r.options.Load.Log, format+"\n", arguments...)
}

func (r *recorder) record(ctx context.Context, load *bench.Runner) error {
	if err := r.writeHeader(ctx); err != nil {
		return err
	}
	startPositions, err := r.readChainEnds(ctx)
	if err != nil {
		return err
	}
	if err := r.runClients(ctx, load); err != nil {
		return err
	}
	r.logf("Reading the ledger of every node...")
	if r.end.Load != nil {
		if err := load.Verify(ctx, r.end.Load); err != nil {
			return err
		}
	}
	if err := r.writeLedgers(ctx, startPositions); err != nil {
		return err
	}
	if r.end.AccusedCompanies, err = r.listAccusedCompanies(ctx); err != nil {
		return err
	}
	r.output.writeLine(line{End: &r.end})
	return nil
}

func (r *recorder) writeHeader(ctx context.Context) error {
	reader := r.clients[r.companies[0]]
	configuration, err := reader.GetConfiguration(ctx, &nerovav1.GetConfigurationRequest{Linearizable: true})
	if err != nil {
		return err
	}
	config, err := client.ParseConfiguration(configuration)
	if err != nil {
		return err
	}
	r.faultCount = config.FaultCount
	r.hasRuleVersion2 = config.HasRuleVersion(consortium.RuleVersion2)
	members := slices.Clone(config.Members)
	for _, row := range config.Participants.ListRows() {
		if row.IsActive() {
			members, r.participants = append(members, row.Member), append(r.participants, row.Name)
		}
	}
	for _, member := range members {
		r.members = append(r.members, member.Name)
		if member.HasRole(consortium.RoleCustoms) {
			r.customs = append(r.customs, member.Name)
		}
	}
	header := &Header{
		Version: formatVersion, Seed: r.options.Seed, FaultCount: r.faultCount, Companies: r.companies,
		Agreements: map[string][]string{}, ReportAgreements: map[string][]string{}, Customs: r.customs,
		Participants: r.participants,
	}
	for _, company := range r.companies {
		response, err := r.clients[company].ListAgreements(ctx, &nerovav1.ListAgreementsRequest{Linearizable: true})
		if err != nil {
			return err
		}
		for _, agreement := range response.Agreements {
			if agreement.Receiver == company {
				header.Agreements[company] = append(header.Agreements[company], agreement.Giver)
			}
		}
		for _, agreement := range response.ReportAgreements {
			if agreement.Giver == company {
				header.ReportAgreements[company] = append(header.ReportAgreements[company], agreement.Receiver)
			}
		}
	}
	r.output.writeLine(line{Header: header})
	accused, err := r.listAccusedCompanies(ctx)
	r.end.DishonestCompanies = slices.Concat(r.permanentlyByzantine, accused)
	return err
}

func (r *recorder) listAccusedCompanies(ctx context.Context) (companies []string, err error) {
	response, err := r.clients[r.companies[0]].ListEvidence(ctx, &nerovav1.ListEvidenceRequest{Linearizable: true})
	for _, evidence := range response.GetEvidence() {
		companies = append(companies, evidence.Company)
	}
	return companies, err
}

// runClients runs the workers and the load until the faults have ended and each request has its outcome.
func (r *recorder) runClients(ctx context.Context, load *bench.Runner) error {
	workerCtx, cancelWorkers := context.WithCancel(ctx)
	defer cancelWorkers()
	runCtx, stop := context.WithCancel(ctx)
	var running sync.WaitGroup
	var loadErr error
	r.startTime = time.Now()
	r.logf("The clients are running.")
	if r.options.Rate > 0 {
		running.Go(func() { r.end.Load, loadErr = load.Run(runCtx, r.options.Rate, 2*MaxDuration) })
	}
	for companyIndex, company := range r.companies {
		running.Go(func() { r.pollNodes(runCtx, r.nodeSets[company]) })
		for index := range privateWorkerCount + sharedWorkerCount {
			step := (*worker).stepPrivate
			if index >= privateWorkerCount {
				step = (*worker).stepShared
			}
			running.Go(func() {
				r.newWorker(company, uint64(1+companyIndex*100+index)).runUntil(workerCtx, runCtx.Done(), step)
			})
		}
	}
	err := r.runFaults(ctx)
	stop()
	timer := time.AfterFunc(r.options.RecoveryTimeout, cancelWorkers)
	defer timer.Stop()
	running.Wait()
	return errors.Join(err, loadErr, ctx.Err())
}

// callNode calls node once, and returns operation with its times and its answer.
func (r *recorder) callNode(ctx context.Context, node *endpoint, operation Operation) Operation {
	operation.Company, operation.Node, operation.Start = node.company, node.name, time.Since(r.startTime)
	node.call(ctx, &operation)
	operation.End = time.Since(r.startTime)
	return operation
}

// perform is callNode, and records the result.
func (r *recorder) perform(ctx context.Context, node *endpoint, operation Operation) Operation {
	operation = r.callNode(ctx, node, operation)
	r.output.writeLine(line{Operation: &operation})
	if operation.Kind.isWrite() && operation.Status.isFinal() {
		key := progressKey{operation.Company, operation.Kind.isSharedWrite()}
		r.progressMutex.Lock()
		r.progressTimes[key] = max(r.progressTimes[key], operation.Start)
		r.progressMutex.Unlock()
	}
	return operation
}

// hasProgress reports whether each of companies has completed a write that started after since.
func (r *recorder) hasProgress(companies []string, isShared bool, since time.Duration) bool {
	r.progressMutex.Lock()
	defer r.progressMutex.Unlock()
	return !slices.ContainsFunc(companies, func(company string) bool {
		return r.progressTimes[progressKey{company, isShared}] <= since
	})
}
