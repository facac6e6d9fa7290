package custody

import (
	"cmp"
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
)

// MaxContainerCount limits the rows of the container table, whatever the companies' registration limits.
const MaxContainerCount = 500_000_000

// FindPrefixOwner returns the member for which the prefix of the normalised identifier number is reserved, or "".
func FindPrefixOwner(config *consortium.Config, number string) string {
	for index := range config.Members {
		for _, prefix := range config.Members[index].Prefixes {
			if strings.HasPrefix(number, prefix) {
				return config.Members[index].Name
			}
		}
	}
	return config.Participants.FindPrefixOwner(number)
}

func (e *execution) register() contract.Outcome {
	container := &e.container
	if container.Holder != "" {
		return contract.Reject(CodeAlreadyRegistered, "%s is registered already, and held by %s",
			container.Number, container.Holder)
	}
	owner := FindPrefixOwner(e.Config, container.Number)
	if owner != "" && owner != e.Origin {
		return contract.Reject(CodeReservedPrefix, "the prefix of %s is reserved for %s", container.Number, owner)
	}
	if owner == "" && (container.PreviousHolder == e.Origin || e.getRegistrant() == e.Origin) {
		return contract.Reject(CodeNotAuthorized, "the claim of %s to %s was annulled", e.Origin, container.Number)
	}
	if container.isInTable {
		e.storeRegistration(e.Origin)
	}
	e.changeHolder(e.Origin, e.operation.getPublicEvent())
	container.TransferIndex = 0
	container.AsMarked = e.operation.AsMarked
	return e.commit(ActionRegistered)
}

// registration is the value under containerPrefix for a container in the table. These values are the sorted index of
// all containers.
type registration struct {
	tableKey uint64
	// registrant is empty if the container was registered under rule version 1, or freed from a removed holder.
	registrant string
}

// storeRegistration writes rowFormat2, the table key and the registrant.
func (e *execution) storeRegistration(registrant string) {
	key := e.reserve(appendKey(e.scratch, containerPrefix, e.container.Number))
	value := codec.AppendUint(append(e.scratch, rowFormat2), e.container.tableKey)
	e.State.Put(key, codec.AppendString(value, registrant))
}

func decodeRegistration(value []byte) (registration, error) {
	reader := codec.NewReader(value)
	reader.ReadVersion("registration row", rowFormat2)
	decoded := registration{tableKey: reader.ReadUint(), registrant: readText(reader)}
	return decoded, reader.Finish()
}

func (e *execution) getRegistrant() string {
	if !e.container.isInTable {
		return ""
	}
	stored, err := decodeRegistration(e.copyValue(appendKey(e.scratch, containerPrefix, e.container.Number)))
	contract.FailOnCorruptState(err)
	return stored.registrant
}

// addToTable prepares the first row of a container that is new, or was last stored under rule version 1.
func (e *execution) addToTable() contract.Outcome {
	container := &e.container
	rowCount := e.incrementCounter("")
	if rowCount > MaxContainerCount {
		return contract.Reject(CodeRegistrationLimit, "the ledger has %d containers, which is the limit",
			MaxContainerCount)
	}
	var registrant string
	if e.output.Action == ActionRegistered {
		registrant = e.Origin
		// The forecast of a removed company has no active member.
		limit := e.Config.GetRegistrationLimit(cmp.Or(e.Config.GetActiveMember(registrant), &consortium.Member{}))
		if e.incrementCounter(registrant) > uint64(limit) {
			return contract.Reject(CodeRegistrationLimit,
				"%s has registered %d containers, which is its registration_limit", registrant, limit)
		}
	}
	tableKey, isStandard := packNumber(container.Number)
	if !isStandard {
		if e.isPrediction() { // A view lacks the counter, and the key must not be that of a real row.
			rowCount += MaxContainerCount
		}
		tableKey = markedKeyTag | (rowCount - 1)
	}
	container.tableKey = tableKey
	e.storeRegistration(registrant)
	e.ids = holderIDs{e.Config.GetMemberID(container.Holder), e.Config.GetMemberID(container.PreviousHolder)}
	if container.Holder != "" && e.ids.holder == 0 {
		return contract.Reject(CodeUnknownCompany, "the holder %s of %s has no member id",
			container.Holder, container.Number)
	}
	e.storeMemberName(container.Holder)
	e.storeMemberName(container.PreviousHolder)
	if container.flags.has(flagOffer) {
		e.storeOffer()
	}
	if container.flags.has(flagHolds) {
		e.storeHolds()
	}
	return contract.Outcome{}
}

// incrementCounter returns the new value of the counter of company.
func (e *execution) incrementCounter(company string) uint64 {
	key := e.reserve(appendKey(e.scratch, counterPrefix, company))
	count := uint64(1)
	if value, found := e.State.Get(key); found {
		reader := codec.NewReader(value)
		reader.ReadVersion("counter row", rowFormat2)
		count += reader.ReadUint()
		contract.FailOnCorruptState(reader.Finish())
	}
	e.State.Put(key, codec.AppendUint(append(e.scratch, rowFormat2), count))
	return count
}

// storeMemberName records the name that belongs to an ID in the table.
func (e *execution) storeMemberName(name string) {
	if id := e.Config.GetMemberID(name); id != 0 {
		key := e.reserve(appendMemberKey(e.scratch, id))
		if _, found := e.State.Get(key); !found {
			e.State.Put(key, append(append(e.scratch, rowFormat2), name...))
		}
	}
}

// annulment collects the approvals that one claim received in one epoch.
type annulment struct {
	claim     annulledClaim
	approvers []string
}

// annulledClaim identifies what was approved. Under rule version 2 that is the registration, so holder and
// transferIndex are zero: otherwise two companies could discard the approvals by handing the container back and forth.
type annulledClaim struct {
	epoch         uint64
	holder        string
	transferIndex uint64
}

func (e *execution) approveAnnulment() contract.Outcome {
	if e.Config.HasRuleVersion(consortium.RuleVersion4) && !e.Config.IsVoter(e.Origin) {
		return contract.Reject(contract.CodeNotVoter, "%s does not vote, so it cannot approve an annulment", e.Origin)
	}
	container := &e.container
	approvals := annulment{claim: annulledClaim{epoch: e.Config.Epoch}}
	if !e.isVersion2 {
		if container.TransferIndex != 0 && e.Config.IsActiveMember(container.Holder) {
			return contract.Reject(CodeNotAnnullable, "%s accepted a handoff of %s in %s",
				container.Holder, container.Number, e.getPosition(container.TransferIndex))
		}
		approvals.claim.holder, approvals.claim.transferIndex = container.Holder, container.TransferIndex
	}
	key := appendKey(nil, annulmentPrefix, container.Number)
	if value, found := e.State.Get(key); found {
		stored, err := decodeAnnulment(value)
		contract.FailOnCorruptState(err)
		if stored.claim == approvals.claim {
			approvals = stored
		}
	}
	if slices.Contains(approvals.approvers, e.Origin) {
		return contract.Reject(CodeAlreadyApproved, "%s has approved the annulment of %s already",
			e.Origin, container.Number)
	}
	e.output.Counterparty = container.Holder
	approvals.approvers = append(approvals.approvers, e.Origin)
	if len(approvals.approvers) < e.Config.GetQuorum() {
		e.State.Put(key, encodeAnnulment(&approvals))
		return e.commit(ActionAnnulmentApproved)
	}
	e.State.Delete(key)
	isHolderRemoved := !e.Config.IsActiveMember(container.Holder)
	e.output.IsHolderRemoved = isHolderRemoved && e.isVersion4
	if e.isVersion3 && container.isInTable && isHolderRemoved {
		// The annulment only frees the container, so its registrant may register it again.
		e.storeRegistration("")
	}
	e.changeHolder("", publicEvent{})
	if e.isVersion3 {
		e.storeLiveReports(nil)
	}
	container.TransferIndex, container.OutsideParty = 0, ""
	// The times of a false claim must not constrain the true one.
	container.earliestSecond, container.latestSecond = 0, 0
	return e.commit(ActionAnnulled)
}

// encodeAnnulment returns rowFormat1 and the fields in order.
func encodeAnnulment(approvals *annulment) []byte {
	claim := &approvals.claim
	buffer := codec.AppendString(codec.AppendUint([]byte{rowFormat1}, claim.epoch), claim.holder)
	return codec.AppendList(codec.AppendUint(buffer, claim.transferIndex), approvals.approvers, codec.AppendString)
}

func decodeAnnulment(value []byte) (annulment, error) {
	reader := codec.NewReader(value)
	reader.ReadVersion("annulment row", rowFormat1)
	approvals := annulment{
		claim:     annulledClaim{reader.ReadUint(), reader.ReadString(), reader.ReadUint()},
		approvers: codec.ReadList(reader, consortium.MaxMemberCount, (*codec.Reader).ReadString),
	}
	return approvals, reader.Finish()
}
