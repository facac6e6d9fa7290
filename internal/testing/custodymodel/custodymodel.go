// Package custodymodel is the specification against which the history checker and the simulator check custody's
// outcomes. It shares no code with the contract. Model covers consent and holds under rule version 2, for operations
// without event times and within an offer's lifetime. Timeline covers event times, edits, views and readers.
package custodymodel

import "slices"

const (
	maxHoldCount      = 16
	proposalAllowance = 32
)

// Operation is one custody operation, named as in the API.
type Operation struct {
	Name      string
	Sender    string
	Container string
	// Company is the receiver of a handoff, or the other party of an acceptance or an agreement.
	Company         string
	EventType       string
	ReceiverReports bool
}

// Container is the state of one container. The zero value is one that is not registered.
type Container struct {
	Holder  string
	Version uint64
	// OfferedTo is the receiver of the open offer, whose event type is offerType.
	OfferedTo, offerType string
	// requests maps each company with an open request to its event type.
	requests map[string]string
	// holdIssuers has one element for each open hold.
	holdIssuers    []string
	previousHolder string
	transferCount  int
	// proposals counts each company's holds and requests since its allowance was renewed.
	proposals map[string]proposalCount
}

type proposalCount struct {
	count int
	// transferCount is that of the container at the last proposal.
	transferCount int
}

// Agreement is the consent of Grantor to the transfers that Grantee reports, as their receiver if IsForReports.
type Agreement struct {
	Grantor, Grantee string
	IsForReports     bool
}

// Model is the state of all containers.
type Model struct {
	Agreements map[Agreement]bool
	// Customs are the companies that can place holds.
	Customs    []string
	Containers map[string]Container
}

// New returns a Model with no agreements and no containers.
func New() *Model {
	return &Model{Agreements: map[Agreement]bool{}, Containers: map[string]Container{}}
}

// Apply executes operation, and reports whether it must commit.
func (m *Model) Apply(operation Operation) bool {
	if operation.Name == "agree" || operation.Name == "revoke" {
		agreement := Agreement{operation.Sender, operation.Company, operation.ReceiverReports}
		m.Agreements[agreement] = operation.Name == "agree"
		return operation.Sender != operation.Company
	}
	container := m.Containers[operation.Container]
	if !m.applyToContainer(&container, operation) {
		return false
	}
	m.Containers[operation.Container] = container
	return true
}

func (m *Model) applyToContainer(c *Container, operation Operation) bool {
	sender, isHolder := operation.Sender, operation.Sender == c.Holder
	if c.Holder == "" {
		*c = Container{Holder: sender, Version: 1, proposals: map[string]proposalCount{}}
		return operation.Name == "register"
	}
	otherIssuers := slices.DeleteFunc(slices.Clone(c.holdIssuers), func(issuer string) bool { return issuer == sender })
	ownHoldCount := len(c.holdIssuers) - len(otherIssuers)
	switch operation.Name {
	case "handoff":
		return isHolder && m.handOff(c, operation.Company, operation.EventType)
	case "receive":
		return !isHolder && m.receive(c, sender, operation.EventType)
	case "accept":
		return c.accept(sender, operation.Company, operation.EventType)
	case "movement":
		c.Version++
		return isHolder && (len(c.holdIssuers) == 0 || !isDeparture(operation.EventType))
	case "hold":
		c.holdIssuers = append(slices.Clip(c.holdIssuers), sender)
		return slices.Contains(m.Customs, sender) && ownHoldCount < maxHoldCount &&
			(isHolder || m.useAllowance(c, sender))
	case "release":
		c.holdIssuers = otherIssuers
		return ownHoldCount == 1
	}
	return false
}

func isDeparture(eventType string) bool {
	return slices.Contains([]string{"GTOT", "LOAD", "PICK"}, eventType)
}

func isArrival(eventType string) bool {
	return slices.Contains([]string{"DISC", "GTIN", "DROP"}, eventType)
}

// passesHolds reports whether no hold blocks a transfer that its parties report with eventTypes.
func (c *Container) passesHolds(eventTypes ...string) bool {
	return len(c.holdIssuers) == 0 ||
		(slices.ContainsFunc(eventTypes, isArrival) && !slices.ContainsFunc(eventTypes, isDeparture))
}

// transferTo moves custody unless a hold blocks that.
func (c *Container) transferTo(receiver string, eventTypes ...string) bool {
	if !c.passesHolds(eventTypes...) {
		return false
	}
	if len(c.requests) > 0 {
		delete(c.proposals, receiver)
	}
	*c = Container{
		Holder: receiver, Version: c.Version + 1, holdIssuers: c.holdIssuers,
		previousHolder: c.Holder, transferCount: c.transferCount + 1, proposals: c.proposals,
	}
	return true
}

// useAllowance counts a hold or a request of sender, and reports whether it is allowed.
func (m *Model) useAllowance(c *Container, sender string) bool {
	used := c.proposals[sender]
	if used.transferCount != c.transferCount && (sender == c.previousHolder || slices.Contains(m.Customs, sender)) {
		used.count = 0
	}
	if used.count == proposalAllowance {
		return false
	}
	c.proposals[sender] = proposalCount{used.count + 1, c.transferCount}
	return true
}

func (m *Model) handOff(c *Container, receiver, eventType string) bool {
	switch requestType, isRequested := c.requests[receiver]; {
	case receiver == c.Holder || c.OfferedTo != "" || !c.passesHolds(eventType):
		return false
	case m.Agreements[Agreement{Grantor: receiver, Grantee: c.Holder}]:
		return c.transferTo(receiver, eventType)
	case isRequested:
		return c.transferTo(receiver, eventType, requestType)
	}
	c.OfferedTo, c.offerType = receiver, eventType
	c.Version++
	return true
}

func (m *Model) receive(c *Container, receiver, eventType string) bool {
	switch {
	case c.OfferedTo == receiver:
		return c.transferTo(receiver, eventType, c.offerType)
	case c.OfferedTo != "" || !c.passesHolds(eventType):
		return false
	case m.Agreements[Agreement{Grantor: c.Holder, Grantee: receiver, IsForReports: true}]:
		return c.transferTo(receiver, eventType)
	case !m.useAllowance(c, receiver):
		return false
	}
	if c.requests == nil {
		c.requests = map[string]string{}
	}
	c.requests[receiver] = eventType
	return true
}

func (c *Container) accept(sender, otherParty, eventType string) bool {
	if requestType, isRequested := c.requests[otherParty]; sender == c.Holder {
		return isRequested && c.transferTo(otherParty, eventType, requestType)
	}
	return sender == c.OfferedTo && (otherParty == "" || otherParty == c.Holder) &&
		c.transferTo(sender, eventType, c.offerType)
}
