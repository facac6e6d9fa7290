package cli

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/platform/configfile"
	"github.com/nerova-freight/ledger/internal/platform/strict"
	"github.com/nerova-freight/ledger/internal/proof/recovery"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	recoveryRequestFileName = "recovery-request.json"
	configFetchTimeout      = 5 * time.Second
	maxLeaderAttemptCount   = 5
)

const recoveryAssumptions = `The recovery assumes that:
  - the recovering voters sign only one plan, and no copy of their old signing keys is used again;
  - the nodes of every other company stay stopped until it is applied;
  - shared entries that no recovering voter holds are lost, even acknowledged ones.`

func newRecoveryCommand(flags *globalFlags) *cobra.Command {
	command := newGroupCommand("recovery", "Start a new epoch offline when too few companies can vote",
		newRecoveryPrepareCommand(flags), newRecoveryPlanCommand(flags), newRecoverySignCommand(flags),
		newRecoveryApplyCommand(flags))
	command.Long = "The operators of n - f companies take part. " + recoveryAssumptions
	return command
}

func newRecoveryPrepareCommand(global *globalFlags) *cobra.Command {
	flags := &companyFlags{globalFlags: global}
	var epoch uint64
	command := flags.newSigningKeyCommand("prepare", "Step 1, at each recovering voter: replace the signing keys",
		func(company *founding.Company) (string, error) {
			if err := prepareRecovery(company, epoch); err != nil {
				return "", err
			}
			return "Mirror common/ to every node, so that its old signing keys are deleted, and restart the nodes. " +
				"Then publish " + company.GetPath(recoveryRequestFileName) + ".", nil
		})
	flags.register(command)
	command.Flags().Uint64Var(&epoch, "epoch", 0, `the highest epoch that "nerova status" shows at a recovering voter`)
	requireFlags(command, "epoch")
	return command
}

// findOwnMember returns the company in the configuration of epoch, which the genesis file or a running node supplies.
// Without either it returns the company's member file.
func findOwnMember(company *founding.Company, epoch uint64) (*consortium.Member, error) {
	data, err := os.ReadFile(company.GetPath(founding.GenesisFileName))
	if epoch > 0 {
		data, err = fetchLocalConfig(company, epoch)
	}
	if err != nil {
		member, err := founding.ReadMember(company.GetPath(founding.MemberFileName))
		return &member, err
	}
	config, err := consortium.ParseConfig(data)
	if err != nil {
		return nil, err
	}
	return config.GetAnyMember(company.Name), nil
}

func fetchLocalConfig(company *founding.Company, epoch uint64) ([]byte, error) {
	profile, err := client.LoadProfile(company.GetPath(founding.ProfileFileName))
	if err != nil {
		return nil, err
	}
	resolveNodeAddresses(context.Background(), profile)
	connection, err := client.New(profile, client.Options{RequestTimeout: configFetchTimeout})
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	message, err := connection.GetConfiguration(context.Background(), &nerovav1.GetConfigurationRequest{Epoch: &epoch})
	return message.GetConfig(), err
}

// prepareRecovery changes nothing unless company holds its recovery key of epoch.
func prepareRecovery(company *founding.Company, epoch uint64) error {
	listed, err := findOwnMember(company, epoch)
	if err != nil {
		return err
	}
	if listed == nil || len(listed.RecoveryKey) == 0 {
		return fmt.Errorf("epoch %d names no recovery key of %s", epoch, company.Name)
	}
	if _, err := company.LoadRecoveryKey(listed.RecoveryKey); err != nil {
		return fmt.Errorf("%s cannot take part without the recovery key of epoch %d, so it keeps its signing keys: %w",
			company.Name, epoch, err)
	}
	keys, err := company.LoadRecoveryKeys()
	if err != nil {
		return err
	}
	if err := company.ReplaceSigningKeys(); err != nil {
		return err
	}
	member, err := founding.ReadMember(company.GetPath(founding.MemberFileName))
	if err != nil {
		return err
	}
	return writeJSONFile(company.GetPath(recoveryRequestFileName), recovery.NewRequest(&member, epoch, keys...))
}

func newRecoveryPlanCommand(flags *globalFlags) *cobra.Command {
	var outputFile string
	const summary = "Step 2, at the recovering voter with the longest shared chain: write the plan"
	command := flags.newAdminCommand("plan REQUEST_FILE...", summary, cobra.MinimumNArgs(1),
		func(ctx context.Context, company *companyStatus, requestFiles []string) (string, error) {
			base, err := company.fetchStoppedLedger(ctx)
			if err != nil {
				return "", err
			}
			plan := recovery.NewPlan(base, time.Now())
			for _, path := range requestFiles {
				request, err := readJSONFile[recovery.Request](path)
				if err != nil {
					return "", err
				}
				plan.Requests = append(plan.Requests, request)
			}
			next, err := company.buildPlannedConfig(ctx, &plan)
			if err != nil {
				return "", err
			}
			return describePlan(
				&plan,
				next,
			) + "\nSend " + outputFile + " to the recovering voters.", writeJSONFile(outputFile, plan)
		})
	command.Flags().StringVar(&outputFile, "output", "recovery-plan.json", "`FILE` to write")
	return command
}

// buildPlannedConfig returns the configuration of Plan.BuildSlot, unless that reinstates a replaced CA. It omits the
// epochs that the company cannot read, such as those before its snapshot: no other company may be able to supply them
// until the recovery, and every signer repeats the check.
func (s *companyStatus) buildPlannedConfig(ctx context.Context, plan *recovery.Plan) (*consortium.Config, error) {
	_, next, err := plan.BuildSlot()
	if err != nil || next == nil {
		return nil, err
	}
	connection, err := client.New(s.profile, client.Options{RequestTimeout: configFetchTimeout})
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	current := plan.Base.Config
	configs := map[uint64]*consortium.Config{current.Epoch: current}
	fetchConfig := func(epoch uint64) (*consortium.Config, error) {
		if _, isFetched := configs[epoch]; !isFetched {
			configs[epoch], _ = (&clientCall{Client: connection}).fetchEpochConfig(ctx, epoch)
		}
		return configs[epoch], nil
	}
	for _, member := range next.Members {
		if member.CACertificates == current.GetMember(member.Name).CACertificates {
			continue
		}
		if err := checkKeyHistory(member, current.Epoch, fetchConfig); err != nil {
			return nil, fmt.Errorf(`%w, or the three steps of "nerova company rotate-ca", and repeat "nerova recovery `+
				`prepare" at %s`, err, member.Name)
		}
	}
	return next, nil
}

func describePlan(plan *recovery.Plan, next *consortium.Config) string {
	base := &plan.Base
	text := fmt.Sprintf("The plan ends epoch %d, and keeps the %d shared entries that %s holds.\n",
		base.Config.Epoch, base.Size, escapeText(base.Company))
	if next == nil {
		return text + "They end with an enacted change, which this plan only certifies. After applying it, " +
			"make a second plan for the new keys.\n" + recoveryAssumptions
	}
	for _, request := range plan.Requests {
		member := next.GetAnyMember(request.Company)
		text += fmt.Sprintf("%s gets the signing key %.8x, the CAs with SHA-256 %.8x and the addresses %q.\n",
			member.Name, []byte(member.SigningKey), sha256.Sum256([]byte(member.CACertificates)), member.Addresses)
	}
	return fmt.Sprintf("%sPositions continue at %s.\n%s",
		text, ledger.GetSharedPosition(next, base.Size), recoveryAssumptions)
}

// fetchStoppedLedger returns the leader's ledger, once every running node has confirmed that it cannot sign.
func (s *companyStatus) fetchStoppedLedger(ctx context.Context) (own recovery.Ledger, err error) {
	ctx, cancel := context.WithTimeout(ctx, adminCallTimeout)
	defer cancel()
	for _, answer := range append(slices.Clone(s.answers), s.best) {
		if answer.status == nil || err != nil {
			continue
		}
		err = callNode(s.profile, answer.node, func(connection *grpc.ClientConn) error {
			response, err := nerovav1.NewAdminClient(connection).
				GetRecoveryLedger(ctx, &nerovav1.GetRecoveryLedgerRequest{})
			if err != nil {
				return err
			}
			own = recovery.Ledger{}
			return json.Unmarshal(response.GetDocument(), &own)
		})
	}
	return own, err
}

// newLeaderCommand is newAdminCommand for a change that only the leader takes, and that can be repeated. It repeats a
// refused one if another node leads by then, as is common while the company reaches too few others.
func (f *globalFlags) newLeaderCommand(usage, summary string, checkArguments cobra.PositionalArgs,
	change func(context.Context, *companyStatus, []string) (string, error),
) *cobra.Command {
	return f.newAdminCommand(usage, summary, checkArguments,
		func(ctx context.Context, company *companyStatus, arguments []string) (string, error) {
			for attemptCount := 1; ; attemptCount++ {
				message, err := change(ctx, company, arguments)
				if _, isRefused := errors.AsType[refusalError](err); !isRefused || attemptCount == maxLeaderAttemptCount {
					return message, err
				}
				current, statusErr := f.waitForLeader(ctx)
				if statusErr != nil || current.best.node == company.best.node {
					return "", err
				}
				company = current
			}
		})
}

func newRecoverySignCommand(global *globalFlags) *cobra.Command {
	flags := &companyFlags{globalFlags: global}
	var outputFile string
	var trustsAuthor bool
	const summary = "Step 3, at each recovering voter: check the plan against the company's ledger, and sign it"
	command := flags.newLeaderCommand("sign PLAN_FILE [SIGNATURE_FILE...]", summary, cobra.MinimumNArgs(1),
		func(ctx context.Context, company *companyStatus, arguments []string) (string, error) {
			plan, witnesses, err := readSignedPlan(arguments)
			if err != nil {
				return "", err
			}
			if _, _, err := plan.BuildSlot(); err != nil {
				return "", err
			}
			own, err := company.fetchStoppedLedger(ctx)
			if err != nil {
				return "", err
			}
			if err := plan.CheckLedger(&own); err != nil {
				if plan.FollowsOrdinaryEnd(own.Config.Epoch) {
					err = cmp.Or(company.acceptPlan(ctx, &plan), err) // The leader refuses too, but resumes its catch-up.
				}
				return "", err
			}
			next, err := company.buildPlannedConfig(ctx, &plan)
			if err != nil {
				return "", err
			}
			if err := plan.CheckMissingEntries(&own, witnesses); err != nil && !trustsAuthor {
				return "", fmt.Errorf("%w; add their signature files, or --trust-author if fewer hold the entries", err)
			}
			signature, err := signPlan(&plan, next, &own, flags.directory)
			if err != nil {
				return "", err
			}
			if err := company.acceptPlan(ctx, &plan); err != nil {
				return "", err
			}
			message := fmt.Sprintf("%s\nIf you agree, send %s to that company.", describePlan(&plan, next), outputFile)
			return message, writeJSONFile(outputFile, signature)
		})
	flags.register(command)
	command.Long = summary + ".\n" +
		"It refuses while one of the company's nodes can still sign, if its leader cannot use the new key, or if the\n" +
		"plan reinstates a replaced CA, drops entries that the company holds, or keeps uncertified ones that it lacks."
	command.Flags().StringVar(&outputFile, "output", "recovery-signature.json", "`FILE` to write")
	command.Flags().BoolVar(&trustsAuthor, "trust-author", false,
		"sign even if the author of the plan could have invented its last entries")
	return command
}

// acceptPlan makes the company refuse the entries that plan abandons.
func (s *companyStatus) acceptPlan(ctx context.Context, plan *recovery.Plan) error {
	document, err := json.Marshal(plan)
	if err != nil {
		return err
	}
	request := &nerovav1.AcceptRecoveryPlanRequest{Plan: document}
	return callAdmin(ctx, s.profile, s.best.node, nerovav1.AdminClient.AcceptRecoveryPlan, request)
}

func signPlan(
	plan *recovery.Plan, next *consortium.Config, own *recovery.Ledger, directory string,
) (none recovery.Signature, err error) {
	files, err := founding.OpenCompany(directory)
	if err != nil {
		return none, err
	}
	published, err := founding.ReadMember(files.GetPath(founding.MemberFileName))
	if err != nil {
		return none, err
	}
	if next != nil && !next.GetMember(own.Company).HasSameCredentials(&published) {
		return none, errors.New(
			"the plan does not give this company the signing key, CAs and addresses of its member file",
		)
	}
	if next != nil && !own.CanSignIn(next) {
		return none, errors.New(`this company's leader cannot use the plan's signing key; mirror common/ to every ` +
			`node, or repeat "nerova recovery prepare" and the plan if a restore has retired that key since`)
	}
	key, err := files.LoadRecoveryKey(own.Config.GetMember(own.Company).RecoveryKey)
	if err != nil {
		return none, fmt.Errorf("read the recovery key of epoch %d: %w", own.Config.Epoch, err)
	}
	return plan.SignCheckpoint(own.Company, key)
}

func newRecoveryApplyCommand(flags *globalFlags) *cobra.Command {
	const summary = "Step 4, at the company that wrote the plan: start the new epoch"
	return flags.newLeaderCommand("apply PLAN_FILE SIGNATURE_FILE...", summary, cobra.MinimumNArgs(2),
		func(ctx context.Context, company *companyStatus, arguments []string) (string, error) {
			plan, signatures, err := readSignedPlan(arguments)
			if err != nil {
				return "", err
			}
			certificate, err := plan.BuildCertificate(signatures)
			if err != nil {
				return "", err
			}
			request := &nerovav1.ApplyRecoveryRequest{Certificate: ledger.AppendCertificate(nil, certificate)}
			if request.Plan, err = json.Marshal(plan); err != nil {
				return "", err
			}
			return fmt.Sprintf("Epoch %d has started. The other companies follow by themselves.", certificate.Epoch+1),
				callAdmin(ctx, company.profile, company.best.node, nerovav1.AdminClient.ApplyRecovery, request)
		})
}

// readSignedPlan reads a plan from the first of paths, and a signature from each other.
func readSignedPlan(paths []string) (recovery.Plan, []recovery.Signature, error) {
	plan, err := readJSONFile[recovery.Plan](paths[0])
	signatures := make([]recovery.Signature, len(paths)-1)
	for index := 0; err == nil && index < len(signatures); index++ {
		signatures[index], err = readJSONFile[recovery.Signature](paths[index+1])
	}
	return plan, signatures, err
}

func readJSONFile[T any](path string) (value T, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return value, err
	}
	if err := strict.DecodeJSON(data, &value); err != nil {
		return value, fmt.Errorf("%s: %w", path, err)
	}
	return value, nil
}

func writeJSONFile(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return configfile.Write(path, append(data, '\n'), 0o644)
}
