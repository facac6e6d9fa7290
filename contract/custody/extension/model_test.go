package extension_test

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"
)

// This file specifies the extensions with maps, and shares no code with them. A new rule adds its state to
// modelContainer, its predictions here, and its steps to the table in model_run_test.go.

const (
	day                  = int64(24 * time.Hour / time.Millisecond)
	assignmentLimit      = 32
	assignmentLifetimeMs = 7 * day
)

// model is the state of the consortium. clone must copy all that a step changes in place.
type model struct {
	time       int64
	containers map[string]modelContainer
	// prefixOwner has reserved the prefix of all containers, unless it is empty or removed.
	prefixOwner string
	isRemoved   map[string]bool
	// hasSiteRole holds the companies with siteRole.
	hasSiteRole map[string]bool
}

type modelContainer struct {
	holder, registrant string
	// giver is empty after a registration or a reversal.
	giver           string
	isAfterReversal bool
	// holdSites holds the site of each open hold by its index.
	holdSites map[uint64]string

	// periods has one element for each change of the operator, after the initial one.
	periods    []operatorPeriod
	assignment modelAssignment
	// isUncertain means that a recovery has found an assignment, which no later entry has answered.
	isUncertain bool
	// assignmentCount counts those by others than the holder in this custody.
	assignmentCount int

	// entries holds the movements, remarks, transfers and open proposals.
	entries []modelEntry
}

type operatorPeriod struct {
	// operator is empty for the default.
	operator   string
	startIndex uint64
	startTime  int64
}

type modelAssignment struct {
	index              uint64
	assigner, assignee string
	expiry             int64
	hasExpired         bool
}

type modelEntry struct {
	index        uint64
	time         int64
	action       string
	sender       string
	otherParty   string
	periodNumber int
	// subjectPeriodNumber is that of the transfer which a proposal concerns.
	subjectPeriodNumber int
}

func (m *model) clone() *model {
	cloned := *m
	cloned.isRemoved, cloned.hasSiteRole = maps.Clone(m.isRemoved), maps.Clone(m.hasSiteRole)
	cloned.containers = map[string]modelContainer{}
	for number, container := range m.containers {
		container.holdSites, container.periods = maps.Clone(container.holdSites), slices.Clone(container.periods)
		container.entries = slices.Clone(container.entries)
		cloned.containers[number] = container
	}
	return &cloned
}

func (m *model) updateContainers(update func(*modelContainer)) {
	for number, container := range m.containers {
		update(&container)
		m.containers[number] = container
	}
}

// setTime moves the shared time forward, or back as governance does.
func (m *model) setTime(unixMilli int64) {
	m.time = unixMilli
	m.updateContainers(func(c *modelContainer) {
		c.assignment.hasExpired = c.assignment.hasExpired || unixMilli > c.assignment.expiry
		if !c.assignment.hasExpired {
			c.assignment.expiry = min(c.assignment.expiry, unixMilli+assignmentLifetimeMs)
		}
		for index := range c.periods {
			c.periods[index].startTime = min(c.periods[index].startTime, unixMilli)
		}
	})
}

func (m *model) recordRecovery() {
	m.updateContainers(func(c *modelContainer) { c.isUncertain = c.assignment.index != 0 })
}

func (m *model) isMember(company string) bool {
	return slices.Contains(companies, company) && !m.isRemoved[company]
}

func (m *model) getPrefixOwner() string {
	if m.isRemoved[m.prefixOwner] {
		return ""
	}
	return m.prefixOwner
}

func (m *model) getOwner(c *modelContainer) string { return cmp.Or(m.getPrefixOwner(), c.registrant) }

func (c *modelContainer) getPeriod() operatorPeriod { return c.periods[len(c.periods)-1] }

func (m *model) getOperator(c *modelContainer) string {
	return cmp.Or(c.getPeriod().operator, m.getPrefixOwner())
}

// findReadingOperator returns the operator that gets the key of an entry about the period with periodNumber.
func (m *model) findReadingOperator(c *modelContainer, periodNumber int) string {
	if c.isUncertain || periodNumber != len(c.periods) {
		return ""
	}
	return m.getOperator(c)
}

// excludesGiver reports whether giver, which is "" if it is unknown, reads no entry as the holder's giver.
func (m *model) excludesGiver(c *modelContainer, giver string) bool {
	operator := c.getPeriod().operator
	return (giver == "" || giver == m.getOwner(c)) && (c.assignment.index != 0 || (operator != "" && operator != giver))
}

func (m *model) isAssignmentOpen(c *modelContainer) bool {
	return c.assignment.index != 0 && !c.assignment.hasExpired && m.isMember(c.assignment.assigner) &&
		c.assignment.assigner == cmp.Or(c.getPeriod().operator, m.getOwner(c))
}

func (m *model) startPeriod(c *modelContainer, operator string, index uint64) {
	c.periods = append(c.periods, operatorPeriod{operator, index, m.time})
	c.assignment, c.isUncertain = modelAssignment{}, false
}

// The next four methods apply the operation of sender, whose entry has index, and return its rejection code.

func (m *model) assignOperator(c *modelContainer, sender, assignee string, index uint64) string {
	isFirstAssigner := m.getOperator(c) == "" && sender == c.registrant && sender == c.holder
	switch {
	case sender != m.getOperator(c) && !isFirstAssigner:
		return "not_authorized"
	case assignee == sender:
		return "same_company"
	case !m.isMember(assignee):
		return "unknown_company"
	case sender != c.holder && c.assignmentCount == assignmentLimit:
		return "too_many_entries"
	case sender != c.holder:
		c.assignmentCount++
	}
	c.assignment = modelAssignment{index, sender, assignee, m.time + assignmentLifetimeMs, false}
	return ""
}

func (m *model) acceptOperator(c *modelContainer, sender, expectedAssigner string, index uint64) string {
	if !m.isAssignmentOpen(c) || sender != c.assignment.assignee ||
		(expectedAssigner != "" && expectedAssigner != c.assignment.assigner) {
		return "no_offer"
	}
	m.startPeriod(c, sender, index)
	return ""
}

func (m *model) cancelOperator(c *modelContainer, sender string, index uint64) string {
	if sender != c.assignment.assigner && sender != c.assignment.assignee {
		return "no_offer"
	}
	if c.isUncertain {
		m.startPeriod(c, c.getPeriod().operator, index)
	}
	c.assignment = modelAssignment{}
	return ""
}

func (m *model) endOperator(c *modelContainer, sender string, index uint64) string {
	operator := c.getPeriod().operator
	isEntitledOwner := sender == m.getOwner(c) && (sender == c.holder || m.isRemoved[operator])
	if operator == "" || (sender != operator && !isEntitledOwner) {
		return "not_authorized"
	}
	m.startPeriod(c, "", index)
	return ""
}

func (m *model) matchesSite(site, company string) bool {
	if strings.HasPrefix(site, "role:") {
		return m.hasSiteRole[company] || m.isRemoved[company]
	}
	return site == "" || site == company
}

// isBlocked reports whether a hold stops the holder's move to receiver, which can be the holder itself.
func (m *model) isBlocked(c *modelContainer, receiver string, isDeparture bool) bool {
	for _, site := range c.holdSites {
		if m.matchesSite(site, c.holder) && (isDeparture || !m.matchesSite(site, receiver)) {
			return true
		}
	}
	return false
}

// recordMove applies what every committed move, or change of one, does.
func (c *modelContainer) recordMove() {
	if c.assignment.hasExpired && !c.isUncertain {
		c.assignment = modelAssignment{}
	}
}

func (c *modelContainer) changeHolder(holder, giver string, isReversal bool) {
	c.holder, c.giver, c.isAfterReversal, c.assignmentCount = holder, giver, isReversal, 0
}

func (m *model) annulContainer(c *modelContainer, index uint64) {
	if c.getPeriod().operator != "" || c.assignment.index != 0 {
		m.startPeriod(c, "", index)
	}
	if m.isRemoved[c.holder] {
		c.registrant = ""
	}
	c.changeHolder("", "", false)
}
