package custody

import (
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
)

// MaxHoldCount limits one issuer's open holds on one container.
const MaxHoldCount = 16

// HoldScope is what a hold blocks. Under rule version 1, every hold blocks all transfers and no movement.
type HoldScope uint8

const (
	// HoldDeparture stops a container from leaving, but not from arriving.
	HoldDeparture HoldScope = iota
	// HoldAll blocks every transfer and movement.
	HoldAll
)

// Hold is an open customs hold.
type Hold struct {
	// Index is the hold's entry on the shared chain.
	Index  uint64
	Issuer string
	// Reason is stored under rule version 1 only. It is the remark of the entry at Index.
	Reason string
	Scope  HoldScope
	// Site, from rule version 6 on, is a company, or consortium.RoleGroupPrefix and a role. The hold then applies only
	// while the holder is that company or has that role. An empty Site matches every holder.
	Site string
}

// holdHasSite is set in the scope byte of a stored Hold that has a Site.
const holdHasSite = 0x80

func isSiteSyntax(site string) bool {
	if strings.HasPrefix(site, consortium.RoleGroupPrefix) {
		return consortium.IsGroup(site)
	}
	return checkText("hold site", site, maxCompanyBytes, "") == nil
}

// AppliesTo reports whether company matches Site. A removed company matches every role, since its roles are unknown.
func (h *Hold) AppliesTo(config *consortium.Config, company string) bool {
	role, isRole := strings.CutPrefix(h.Site, consortium.RoleGroupPrefix)
	if !isRole {
		return h.Site == "" || h.Site == company
	}
	member := config.GetActiveMember(company)
	return member == nil || member.HasRole(role)
}

// IsHeld reports whether one of Holds applies to the present holder.
func (c *Container) IsHeld(config *consortium.Config) bool {
	return slices.ContainsFunc(c.Holds, func(hold Hold) bool { return hold.AppliesTo(config, c.Holder) })
}

// IsBlockedByHold reports whether a hold of scope blocks a transfer, or else a movement, with event.
func IsBlockedByHold(scope HoldScope, isTransfer bool, event *Event) bool {
	public := (&Operation{Event: *event}).getPublicEvent()
	return scope == HoldAll || public.isDeparture() || (isTransfer && !public.isArrival())
}

// checkHolds rejects a move of the holder that a hold blocks. isDeparture is also set for a transfer that is no stated
// arrival.
func (e *execution) checkHolds(isDeparture bool) contract.Outcome {
	return e.checkHoldsAt(e.container.Holder, isDeparture, e.container.Holder)
}

// checkHoldsAt is checkHolds for a move from site to receiver, which can be equal. A hold must apply to both site and
// the present holder.
func (e *execution) checkHoldsAt(site string, isDeparture bool, receiver string) contract.Outcome {
	container := &e.container
	if !container.flags.has(flagHolds) || e.ignoresHolds {
		return contract.Outcome{}
	}
	contract.FailOnCorruptState(e.loadHolds())
	for _, hold := range container.Holds {
		switch {
		case !hold.AppliesTo(e.Config, container.Holder) || !hold.AppliesTo(e.Config, site):
		case !e.isVersion2:
			return contract.Reject(CodeOnHold, "%s is under the hold %s of %s: %s",
				container.Number, e.getPosition(hold.Index), hold.Issuer, hold.Reason)
		case hold.Scope == HoldAll:
			return contract.Reject(CodeOnHold, "%s is under the hold %s of %s, which blocks every move",
				container.Number, e.getPosition(hold.Index), hold.Issuer)
		case hold.Site != "" && (isDeparture || !hold.AppliesTo(e.Config, receiver)):
			// A transfer out of the site would end the hold's effect, even if it stated an arrival.
			return contract.Reject(CodeOnHold, "%s is under the hold %s of %s at %s, so it cannot leave that site",
				container.Number, e.getPosition(hold.Index), hold.Issuer, hold.Site)
		case isDeparture:
			return contract.Reject(CodeOnHold,
				"%s is under the hold %s of %s, so it can arrive (DISC, GTIN or DROP) but not leave",
				container.Number, e.getPosition(hold.Index), hold.Issuer)
		}
	}
	return contract.Outcome{}
}

// mayLeaveOutside reports whether a move with event sets flagWasOutside.
func (e *execution) mayLeaveOutside(event publicEvent) bool {
	return event.hasOutsideParty || event.isUnknown || (e.isVersion3 && event.isDeparture())
}

// markCorrectedDeparture records, from rule version 3 on, that the operation may turn the movement at index from a
// departure into another event. Its proof shows only the event as it was sent.
func (e *execution) markCorrectedDeparture(index uint64) {
	eventType := e.operation.Event.Type
	if e.isVersion3 &&
		((eventType != "" && !isDepartureType(eventType)) || e.operation.ClearedFields&FieldOutsideParty != 0) {
		e.putEntryRow(index, encodeIndexKey(correctedDeparturePrefix, index), markerRow)
	}
}

func (e *execution) wasDepartureCorrected(index uint64) bool {
	_, found := e.State.Get(encodeIndexKey(correctedDeparturePrefix, index))
	return found
}

// storeHolds writes Container.Holds, in which those with HoldAll come first.
func (e *execution) storeHolds() {
	container := &e.container
	container.flags.set(flagHolds, len(container.Holds) > 0)
	if e.isVersion2 {
		storeList(e, appendKey(e.scratch, holdsPrefix, container.Number), container.Holds, appendHold)
	}
}

// appendHold appends Index, Issuer, Scope, and Site unless it is empty.
func appendHold(buffer []byte, hold Hold) []byte {
	buffer = codec.AppendString(codec.AppendUint(buffer, hold.Index), hold.Issuer)
	if hold.Site == "" {
		return append(buffer, byte(hold.Scope))
	}
	return codec.AppendString(append(buffer, byte(hold.Scope)|holdHasSite), hold.Site)
}

func readHold(reader *codec.Reader) Hold {
	hold := Hold{Index: reader.ReadUint(), Issuer: readText(reader), Scope: HoldScope(reader.ReadUint8())}
	if hold.Scope&holdHasSite != 0 {
		hold.Scope, hold.Site = hold.Scope&^holdHasSite, readText(reader)
	}
	return hold
}

func (e *execution) isFromCustoms() bool { return e.isCustoms(e.Origin) }

func (e *execution) isCustoms(company string) bool {
	member := e.Config.GetActiveMember(company)
	return member != nil && member.HasRole(consortium.RoleCustoms)
}

// findOwnHolds returns the number of the sender's holds, and the list index of the last.
func (e *execution) findOwnHolds() (count, lastIndex int) {
	for index, hold := range e.container.Holds {
		if hold.Issuer == e.Origin {
			count, lastIndex = count+1, index
		}
	}
	return count, lastIndex
}

// checkHoldSite rejects a hold that applies to no member, because a misspelled site would block nothing.
func (e *execution) checkHoldSite(hold *Hold) contract.Outcome {
	for member := range e.Config.VisitActiveMembers {
		if hold.AppliesTo(e.Config, member.Name) {
			return contract.Outcome{}
		}
	}
	return contract.Reject(CodeUnknownCompany, "the hold site %+q matches no member of the consortium", hold.Site)
}

func (e *execution) placeHold() contract.Outcome {
	if !e.isFromCustoms() {
		return contract.Reject(CodeNotAuthorized, "%s does not have the role %s", e.Origin, consortium.RoleCustoms)
	}
	operation := &e.operation
	hold := Hold{e.Index, e.Origin, operation.Event.Remark, operation.HoldScope, operation.HoldSite}
	if outcome := e.checkHoldSite(&hold); !outcome.IsCommitted() {
		return outcome
	}
	contract.FailOnCorruptState(e.loadHolds())
	if count, _ := e.findOwnHolds(); count >= MaxHoldCount {
		return contract.Reject(CodeTooManyHolds, "%s has %d holds on %s, which is the limit",
			e.Origin, count, e.container.Number)
	}
	if outcome := e.useProposalAllowance(); !outcome.IsCommitted() {
		return outcome
	}
	index := len(e.container.Holds)
	if hold.Scope == HoldAll {
		index = 0
	}
	e.container.Holds = slices.Insert(e.container.Holds, index, hold)
	e.storeHolds()
	return e.commit(ActionHeld)
}

// releaseHold lets only the issuer lift a hold. Once the issuer has left the consortium, or from rule version 3 on
// has lost the role, any customs company may. Otherwise the container could never move again.
func (e *execution) releaseHold() contract.Outcome {
	container, reference := &e.container, e.operation.Reference
	contract.FailOnCorruptState(e.loadHolds())
	index := slices.IndexFunc(container.Holds, func(hold Hold) bool { return hold.Index == reference })
	if reference == 0 {
		count, lastIndex := e.findOwnHolds()
		if count > 1 {
			return contract.Reject(CodeNoHold, "%s has %d holds on %s, so the release must name one",
				e.Origin, count, container.Number)
		}
		index = lastIndex
	}
	if len(container.Holds) == 0 {
		return contract.Reject(CodeNoHold, "%s is not under a hold", container.Number)
	}
	if index < 0 {
		return contract.Reject(CodeNoHold, "%s is not an open hold on %s", e.getPosition(reference), container.Number)
	}
	hold := container.Holds[index]
	isOrphaned := !e.Config.IsActiveMember(hold.Issuer) || (e.isVersion3 && !e.isCustoms(hold.Issuer))
	canInherit := reference != 0 && isOrphaned && e.isFromCustoms()
	if hold.Issuer != e.Origin && !canInherit {
		return contract.Reject(CodeNotAuthorized, "only %s can lift the hold %s on %s",
			hold.Issuer, e.getPosition(hold.Index), container.Number)
	}
	e.output.Reference = hold.Index
	container.Holds = slices.Delete(container.Holds, index, index+1)
	e.storeHolds()
	return e.commit(ActionReleased)
}
