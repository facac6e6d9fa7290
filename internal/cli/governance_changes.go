package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/node"
)

func newAddCompanyCommand(flags *globalFlags) *cobra.Command {
	var isSameCompany, isNonVoting, isParticipant bool
	var named governance.Privileges
	scope := scopeFlag(consortium.ScopeFull)
	command := flags.newProposeCommand("add-company MEMBER_FILE...", "Propose to add a voter, or participants", 1,
		func(ctx context.Context, request changeRequest) (governance.Change, error) {
			var members []consortium.Member
			for _, path := range request.arguments {
				member, err := request.readAddedMember(ctx, path, isSameCompany)
				if err != nil {
					return governance.Change{}, err
				}
				members = append(members, member)
			}
			if err := named.Check(members); err != nil {
				return governance.Change{}, err
			}
			switch {
			case isParticipant:
				// Companies that pass the files in another order approve the same proposal.
				slices.SortFunc(members, func(a, b consortium.Member) int { return strings.Compare(a.Name, b.Name) })
				change := governance.Change{AddParticipants: members}
				change.SetAddedScope(consortium.Scope(scope))
				return change, nil
			case request.hasFlag("scope"):
				return governance.Change{}, errors.New("--scope needs --participant, because a voter receives all entries")
			case isNonVoting:
				return governance.Change{AddNonVoting: members}, nil
			case !request.current.HasRuleVersion(consortium.RuleVersion2):
				members[0] = members[0].ConvertToVersion1()
			}
			return governance.Change{Add: members}, nil
		})
	command.Args = cobra.MatchAll(cobra.MinimumNArgs(1), func(_ *cobra.Command, arguments []string) error {
		if len(arguments) > 1 && !isParticipant {
			return fmt.Errorf("received %d member files, but only --participant takes more than one", len(arguments))
		}
		return nil
	})
	command.Flags().BoolVar(&isSameCompany, "same-company", false, "state that it is the removed company of that name")
	command.Flags().BoolVar(&isParticipant, "participant", false,
		"add members that hold containers and write, but do not vote (from rule version 4 on)")
	command.Flags().BoolVar(&isNonVoting, "non-voting", false, `keep it read-only until "promote" (before rule version 4)`)
	command.Flags().Var(&scope, "scope", scopeUsage)
	command.MarkFlagsMutuallyExclusive("participant", "non-voting")
	addPrivilegeFlags(command, &named)
	return command
}

const scopeUsage = `"full" for all shared entries, or "view" for those that concern it (from rule version 6 on)`

// scopeFlag is the pflag.Value of a consortium.Scope.
type scopeFlag consortium.Scope

func (s *scopeFlag) String() string { return string(*s) }

func (s *scopeFlag) Type() string { return "string" }

func (s *scopeFlag) Set(text string) error {
	*s = scopeFlag(strings.ToLower(text))
	return consortium.Scope(*s).Validate()
}

// readAddedMember returns the member in the file at path, with its ID if it is a company that returns.
func (r changeRequest) readAddedMember(
	ctx context.Context, path string, isSameCompany bool,
) (consortium.Member, error) {
	member, err := founding.ReadMember(path)
	member.ID = r.current.GetMemberID(member.Name)
	if err != nil || member.ID == 0 {
		return member, err
	}
	if r.current.GetAnyMember(member.Name) == nil && !isSameCompany {
		return member, fmt.Errorf("%s is the name of a removed company, whose containers it would "+
			"receive; pass --same-company if that company returns, or else choose another name", member.Name)
	}
	return member, r.checkKeyNotReplaced(ctx, member)
}

func newPromoteCommand(flags *globalFlags) *cobra.Command {
	const summary = "Propose that a participant or non-voting company votes once it has caught up"
	return flags.newProposeCommand("promote NAME", summary, 1,
		func(_ context.Context, request changeRequest) (governance.Change, error) {
			return governance.Change{Promote: request.arguments}, nil
		})
}

func newDemoteCommand(flags *globalFlags) *cobra.Command {
	return flags.newProposeCommand("demote NAME", "Propose that a voter becomes a participant", 1,
		func(_ context.Context, request changeRequest) (governance.Change, error) {
			return governance.Change{Demote: request.arguments}, nil
		})
}

func newRemoveCompanyCommand(flags *globalFlags) *cobra.Command {
	return addAbandonDisclosuresFlag(flags.newProposeCommand("remove-company NAME", "Propose to remove a company", 1,
		func(_ context.Context, request changeRequest) (governance.Change, error) {
			return governance.Change{Remove: request.arguments}, nil
		}))
}

const abandonDisclosuresFlag = "abandon-disclosures"

// addAbandonDisclosuresFlag adds the flag to a command that can approve a removal.
func addAbandonDisclosuresFlag(command *cobra.Command) *cobra.Command {
	command.Flags().Bool(abandonDisclosuresFlag, false,
		"remove a company even if it has yet to send disclosures, whose recipients may then never read those details")
	return command
}

func newUpdateCompanyCommand(flags *globalFlags) *cobra.Command {
	var isCredentialsOnly bool
	command := flags.newProposeCommand("update-company MEMBER_FILE", "Propose a company's new keys, CAs or addresses", 1,
		func(ctx context.Context, request changeRequest) (governance.Change, error) {
			member, err := founding.ReadMemberFile(request.arguments[0])
			if err != nil {
				return governance.Change{}, err
			}
			warnOfIgnoredPrivileges(request.call.command, &member.Member, request.current)
			restoreID := selectRestoreID(request.current, member.Member)
			if isCredentialsOnly || !request.current.HasRuleVersion(consortium.RuleVersion2) {
				member = founding.MemberFile{Member: member.ConvertToVersion1()}
			}
			change := governance.Change{Update: []governance.Update{newCredentialUpdate(member)}}
			change.Update[0].RestoreID = restoreID
			return change, request.checkKeyNotReplaced(ctx, member.Member)
		})
	command.Flags().BoolVar(&isCredentialsOnly, "credentials-only", false,
		"take only the signing key, CAs and addresses, as the first step for a company that has lost all its keys")
	return command
}

// selectRestoreID returns the restore ID of a member file, or 0 if only its signing key can name the restore: before
// rule version 4, and if current has that key without an ID, as after an upgrade or an offline recovery.
func selectRestoreID(current *consortium.Config, member consortium.Member) consortium.RestoreID {
	listed := current.GetAnyMember(member.Name)
	if !current.HasRuleVersion(consortium.RuleVersion4) ||
		listed != nil && listed.RestoreID == 0 && listed.SigningKey.Equal(member.SigningKey) {
		return 0
	}
	return member.RestoreID
}

// newCredentialUpdate returns the update to the keys, CAs and addresses of a member file.
func newCredentialUpdate(member founding.MemberFile) governance.Update {
	return governance.Update{
		Name: member.Name, SigningKey: member.SigningKey, CACertificates: member.CACertificates,
		Addresses: member.Addresses, EncryptionKey: member.EncryptionKey, RecoveryKey: member.RecoveryKey,
		KeyEndorsements: member.KeyEndorsements,
	}
}

// listVersion1Configs returns the configurations of the epochs under rule version 1, of which the contract
// remembers no removed companies.
func (r changeRequest) listVersion1Configs(ctx context.Context) ([]*consortium.Config, error) {
	var configs []*consortium.Config
	for epoch := range r.current.Epoch + 1 {
		config, err := r.call.fetchEpochConfig(ctx, epoch)
		if err != nil || config.HasRuleVersion(consortium.RuleVersion2) {
			return configs, err
		}
		configs = append(configs, config)
	}
	return configs, nil
}

// checkKeyNotReplaced refuses a key or CA of member that the contract may not know to be replaced: it records none
// under rule version 1, and neither CAs nor the keys of a returning company under version 2. A change that
// reverts the preceding change of the company's CAs replaces none.
func (r changeRequest) checkKeyNotReplaced(ctx context.Context, member consortium.Member) error {
	return checkKeyHistory(member, r.current.Epoch,
		func(epoch uint64) (*consortium.Config, error) { return r.call.fetchEpochConfig(ctx, epoch) })
}

// checkKeyHistory is checkKeyNotReplaced for the epochs from lastEpoch down to the first for which fetchConfig
// returns nil.
func checkKeyHistory(
	member consortium.Member, lastEpoch uint64, fetchConfig func(epoch uint64) (*consortium.Config, error),
) error {
	// keys loses those of the company's newest epoch, which it may keep.
	keys, isNewest := append(member.ListKeys(), member.ListAuthorityDigests()...), true
	// authorityLists holds the company's authority digests after each change of them, newest first.
	var authorityLists [][][]byte
	for epoch := lastEpoch + 1; epoch > 0 && len(keys) > 0; epoch-- {
		config, err := fetchConfig(epoch - 1)
		if err != nil {
			return err
		}
		if config == nil {
			break
		}
		listed := config.GetAnyMember(member.Name)
		if listed == nil {
			continue
		}
		digests := listed.ListAuthorityDigests()
		if isNewest || !slices.EqualFunc(digests, authorityLists[len(authorityLists)-1], bytes.Equal) {
			authorityLists = append(authorityLists, digests)
		}
		if isNewest {
			keys, isNewest = slices.DeleteFunc(keys, newKeyMatcher(append(listed.ListKeys(), digests...))), false
		} else if index := slices.IndexFunc(keys, newKeyMatcher(listed.ListKeys())); index >= 0 {
			return governance.NewReplacedKeyError(&member, keys[index])
		}
	}
	for index := 1; index < len(authorityLists); index++ {
		successor := authorityLists[index-1]
		if index+1 < len(authorityLists) && slices.EqualFunc(successor, authorityLists[index+1], bytes.Equal) {
			continue
		}
		replaced := slices.DeleteFunc(slices.Clone(authorityLists[index]), newKeyMatcher(successor))
		if keyIndex := slices.IndexFunc(keys, newKeyMatcher(replaced)); keyIndex >= 0 {
			return governance.NewReplacedKeyError(&member, keys[keyIndex])
		}
	}
	return nil
}

// newKeyMatcher returns a predicate that is true for the elements of keys.
func newKeyMatcher(keys [][]byte) func(key []byte) bool {
	return func(key []byte) bool {
		return slices.ContainsFunc(keys, func(other []byte) bool { return bytes.Equal(key, other) })
	}
}

func newSetTermsCommand(flags *globalFlags) *cobra.Command {
	var roles, prefixes []string
	var quota, byteQuota, registrationLimit, inspectQuota int
	var scope scopeFlag
	command := flags.newProposeCommand("set NAME", "Propose a company's new roles, prefixes, limits or scope", 1,
		func(_ context.Context, request changeRequest) (governance.Change, error) {
			var change governance.Change
			name := request.arguments[0]
			if request.hasFlag("scope") {
				change.Scopes = map[string]consortium.Scope{name: consortium.Scope(scope)}
			}
			if request.hasFlag("inspect-quota") {
				change.InspectQuotas = map[string]int{name: inspectQuota}
			}
			if !slices.ContainsFunc(
				[]string{"roles", "prefixes", "quota", "byte-quota", "registration-limit"}, request.hasFlag,
			) {
				if len(change.ListCompanies()) == 0 {
					return change, errors.New("pass at least one of --roles, --prefixes, --quota, --byte-quota, " +
						"--registration-limit, --scope and --inspect-quota")
				}
				return change, nil
			}
			// The lists are sorted, so that companies that type them in another order approve the same proposal.
			change.Update = []governance.Update{{
				Name:              name,
				Roles:             getFlagValue(request, "roles", normalizeList(roles, strings.ToLower)),
				Prefixes:          getFlagValue(request, "prefixes", normalizeList(prefixes, strings.ToUpper)),
				Quota:             getFlagValue(request, "quota", quota),
				ByteQuota:         getFlagValue(request, "byte-quota", byteQuota),
				RegistrationLimit: getFlagValue(request, "registration-limit", registrationLimit),
			}}
			return change, nil
		})
	const defaultText = " (0 means the consortium's default)"
	command.Flags().StringSliceVar(&roles, "roles", nil, `all its roles; "" for none`)
	command.Flags().StringSliceVar(&prefixes, "prefixes", nil, `all its reserved container prefixes; "" for none`)
	command.Flags().IntVar(&quota, "quota", 0, "its handoffs per second, or other work of equal cost"+defaultText)
	command.Flags().IntVar(&byteQuota, "byte-quota", 0, "its bytes per second between companies"+defaultText)
	command.Flags().IntVar(&registrationLimit, "registration-limit", 0, "containers that it may register"+defaultText)
	command.Flags().Var(&scope, "scope", scopeUsage)
	command.Flags().IntVar(&inspectQuota, "inspect-quota", 0,
		"containers outside its view that a participant may inspect in a day (0 means 1,000)")
	return command
}

func (r changeRequest) hasFlag(name string) bool { return r.call.command.Flags().Changed(name) }

// getFlagValue returns a pointer to value if the flag called name was passed, and nil otherwise.
func getFlagValue[T any](request changeRequest, name string, value T) *T {
	if !request.hasFlag(name) {
		return nil
	}
	return &value
}

// normalizeList never returns nil, which JSON would encode as an absent field.
func normalizeList(values []string, changeCase func(string) string) []string {
	normalized := []string{}
	for _, value := range values {
		normalized = append(normalized, changeCase(strings.TrimSpace(value)))
	}
	slices.Sort(normalized)
	return slices.Compact(normalized)
}

func newSetLimitsCommand(flags *globalFlags) *cobra.Command {
	var passed consortium.Limits
	command := flags.newProposeCommand("set-limits", "Propose the consortium's link rate or default limits", 0,
		func(_ context.Context, request changeRequest) (governance.Change, error) {
			limits := request.current.Limits
			if request.hasFlag("link-mbit-per-second") {
				limits.LinkMbitPerSecond = passed.LinkMbitPerSecond
			}
			if request.hasFlag("quota") {
				limits.Quota = passed.Quota
			}
			if request.hasFlag("registration-limit") {
				limits.RegistrationLimit = passed.RegistrationLimit
			}
			return governance.Change{Limits: &limits}, nil
		})
	addLimitFlags(command, &passed)
	return command
}

func newSetContractCommand(flags *globalFlags) *cobra.Command {
	const summary = "Propose the version of a custom shared contract; 0 deactivates it"
	return flags.newProposeCommand("set-contract NAME VERSION", summary, 2,
		func(_ context.Context, request changeRequest) (governance.Change, error) {
			version, err := strconv.ParseUint(request.arguments[1], 10, 31)
			if err != nil {
				return governance.Change{}, fmt.Errorf("VERSION is %q, expected a number from 0", request.arguments[1])
			}
			return governance.Change{Contracts: map[string]int{request.arguments[0]: int(version)}}, nil
		})
}

func newCorrectTimeCommand(flags *globalFlags) *cobra.Command {
	return flags.newProposeCommand("correct-time", "Propose to set a shared time that is ahead back to this clock", 0,
		func(_ context.Context, request changeRequest) (governance.Change, error) {
			now := time.Now().UnixMilli()
			if sharedTime := request.message.GetSharedTime().AsTime(); sharedTime.UnixMilli() <= now {
				return governance.Change{},
					fmt.Errorf("the shared time %s is not ahead of this clock", sharedTime.Format(time.RFC3339))
			}
			return governance.Change{SharedTime: selectCorrectedTime(request, now)}, nil
		})
}

// maxCorrectionAge is how far before the local clock a corrected time may be that no honest company has approved yet.
const maxCorrectionAge = 10 * time.Minute

// selectCorrectedTime returns the time of an open correction, since each company's clock reads differently, or else
// now. One member alone could propose a time that is hours early, so an old correction needs more than f approvals.
func selectCorrectedTime(request changeRequest, now int64) int64 {
	for _, proposal := range request.message.GetProposals() {
		maxAge := maxCorrectionAge
		if len(proposal.GetApprovers()) > request.current.FaultCount {
			maxAge = 24 * time.Hour
		}
		if proposed := parseChange(proposal).SharedTime; proposed <= now && proposed > now-maxAge.Milliseconds() {
			return proposed
		}
	}
	return now
}

func newUpgradeRulesCommand(flags *globalFlags, extensions node.Extensions) *cobra.Command {
	var limits consortium.Limits
	var contracts map[string]int
	var ruleVersion int
	const summary = "Propose the next rule version; from version 1, with the new keys in every company's member file"
	command := flags.newProposeCommand("upgrade-rules [MEMBER_FILE...]", summary, 0,
		func(ctx context.Context, request changeRequest) (governance.Change, error) {
			hasVersion1Options := len(request.arguments) > 0 || limits != (consortium.Limits{}) ||
				request.hasFlag("contracts")
			if request.current.HasRuleVersion(consortium.RuleVersion2) && !hasVersion1Options {
				return governance.Change{RuleVersion: ruleVersion}, nil
			}
			change := governance.Change{RuleVersion: consortium.RuleVersion2, Limits: &limits, Contracts: contracts}
			if request.hasFlag("rule-version") && ruleVersion != change.RuleVersion {
				return change, fmt.Errorf("--rule-version is %d, but an upgrade from version 1 starts version 2", ruleVersion)
			}
			if len(request.arguments) == 0 {
				return change, errors.New("an upgrade from rule version 1 needs every company's member file, " +
					"and a later upgrade takes neither limits nor --contracts")
			}
			for _, path := range request.arguments {
				update, err := readUpgradeKeys(path, request.current)
				if err != nil {
					return change, err
				}
				change.Update = append(change.Update, update)
			}
			slices.SortFunc(change.Update, func(a, b governance.Update) int { return strings.Compare(a.Name, b.Name) })
			configs, err := request.listVersion1Configs(ctx)
			change.FormerMembers = listFormerMembers(configs, request.current)
			return change, err
		})
	command.Args = cobra.ArbitraryArgs
	addLimitFlags(command, &limits)
	addContractsFlag(command, &contracts, extensions)
	command.Flags().IntVar(&ruleVersion, "rule-version", consortium.DefaultRuleVersion,
		"the version to start, if the current one is at least 2")
	return command
}

// readUpgradeKeys returns the update that gives a member the keys of rule version 2 in its member file at path.
func readUpgradeKeys(path string, current *consortium.Config) (governance.Update, error) {
	member, err := founding.ReadMemberFile(path)
	switch listed := current.GetMember(member.Name); {
	case err != nil:
		return governance.Update{}, err
	case listed == nil || !listed.SigningKey.Equal(member.SigningKey):
		return governance.Update{}, fmt.Errorf("%s: epoch %d has no member %s with that signing_key",
			path, current.Epoch, member.Name)
	case len(member.EncryptionKey) == 0 || len(member.RecoveryKey) == 0:
		return governance.Update{}, fmt.Errorf(`%s lacks the keys that "nerova company add-keys" generates`, path)
	}
	return governance.Update{
		Name: member.Name, SigningKey: member.SigningKey,
		EncryptionKey: member.EncryptionKey, RecoveryKey: member.RecoveryKey,
		KeyEndorsements: member.KeyEndorsements,
	}, nil
}

// listFormerMembers returns the sorted names of the members of configs that current lacks.
func listFormerMembers(configs []*consortium.Config, current *consortium.Config) []string {
	var names []string
	for _, config := range configs {
		for _, member := range config.Members {
			if current.GetMember(member.Name) == nil {
				names = append(names, member.Name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
