package custody

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody/operator"
)

// MaxScannedRowCount limits the rows that one page of a filtered list
// examines. Such a page can be short, or empty, and still have a next page.
const MaxScannedRowCount = 200_000

// loaderScratchBytes holds the keys of most lookups.
const loaderScratchBytes = 64

// GetContainer returns the container with the normalised identifier number. found is also true for an annulled
// claim, whose Holder is empty. It reads several keys, so state must not change during the call.
func GetContainer(state contract.Reader, number string) (container Container, found bool, err error) {
	source := loader{state: state, scratch: make([]byte, 0, loaderScratchBytes)}
	ids, err := source.loadRow(number)
	if err != nil || source.container.LastIndex == 0 {
		return Container{}, false, err
	}
	if source.container.isInTable {
		source.container.Holder = source.getMemberName(ids.holder)
		source.container.PreviousHolder = source.getMemberName(ids.previous)
		err = cmp.Or(source.loadOffer(), source.loadRequests(), source.loadHolds(), source.loadExcessRemarkIndex())
		slices.SortFunc(source.container.Holds, func(a, b Hold) int { return cmp.Compare(a.Index, b.Index) })
	}
	return source.container, err == nil, err
}

// GetHolder returns the holder of the container with the normalised identifier
// number, or "" if it has none. Another contract's transaction can call it.
func GetHolder(host contract.Host, number string) string {
	source := loader{state: host.GetSharedState(Name), scratch: make([]byte, 0, loaderScratchBytes)}
	ids, err := source.loadRow(number)
	contract.FailOnCorruptState(err)
	return cmp.Or(source.container.Holder, source.getMemberName(ids.holder))
}

func (l *loader) getMemberName(id consortium.MemberID) string {
	if id == 0 {
		return ""
	}
	value, _ := l.state.Get(appendMemberKey(l.scratch, id))
	return string(value[min(1, len(value)):])
}

// memberNameCache is a state that keeps the rows of the members' names, which never change.
type memberNameCache struct {
	contract.Reader
	rows map[string][]byte
}

// CacheMemberNames returns state for many calls of GetContainer, each of which reads two names.
func CacheMemberNames(state contract.Reader) contract.Reader {
	return &memberNameCache{state, map[string][]byte{}}
}

func (c *memberNameCache) Get(key []byte) (value []byte, found bool) {
	if key[0] != memberPrefix[0] {
		return c.Reader.Get(key)
	}
	if value, found = c.rows[string(key)]; found {
		return value, true
	}
	if value, found = c.Reader.Get(key); found {
		c.rows[string(key)] = value
	}
	return value, found
}

// DescribeUnknown explains that the normalised identifier number is not
// registered, and names the expected check digit if it is wrong.
func DescribeUnknown(number string) string {
	if hasNumberShape(number) && (len(number) < NumberLength || number[NumberLength-1] != ComputeCheckDigit(number)) {
		return fmt.Sprintf("%s is not registered, and its check digit is wrong or missing: expected %c",
			number, ComputeCheckDigit(number))
	}
	return number + " is not registered"
}

// Page is one page of a list. Next is the after argument that continues it,
// and is empty on the last page.
type Page[Item any] struct {
	Items []Item
	Next  string
}

// rowDecoder returns the item of a key's suffix and value, and whether it belongs in the list.
type rowDecoder[Item any] func(suffix, value []byte) (Item, bool, error)

// rowVisitor receives a key's suffix and value, and reports whether the scan continues.
type rowVisitor = func(suffix, value []byte) bool

// listPage collects the rows of scanRows that decode accepts.
func listPage[Item any](scanRows func(rowVisitor) error, limit int, decode rowDecoder[Item]) (Page[Item], error) {
	var page Page[Item]
	var decodeErr error
	var lastSuffix []byte
	limit, rowCount := contract.ClampPageSize(limit), 0
	err := scanRows(func(suffix, value []byte) bool {
		if len(page.Items) == limit || rowCount == MaxScannedRowCount {
			page.Next = string(lastSuffix)
			return false
		}
		lastSuffix = append(lastSuffix[:0], suffix...)
		rowCount++
		item, isMatch, err := decode(suffix, value)
		decodeErr = err
		if isMatch && err == nil {
			page.Items = append(page.Items, item)
		}
		return err == nil
	})
	return page, cmp.Or(err, decodeErr)
}

// Filter selects containers. The zero value selects all that have a holder.
type Filter struct {
	Holder string
	// OfferedTo selects those with an open offer to this company.
	OfferedTo string
	// AssignedTo selects those with an unanswered assignment to this company as the operator, also an expired one.
	AssignedTo string
	// IsRequested selects those with an open request.
	IsRequested bool
	// IsOnHold selects those with an open hold, which outlasts an annulment.
	IsOnHold bool
	// Clock decides which offers and requests are open.
	Clock Clock
	// HasVersion1Rows means that the ledger began under rule version 1, which kept no index of holds.
	HasVersion1Rows bool
}

// getIndexPrefix returns the prefix of the fewest keys that end with the numbers of all selected containers.
func (f *Filter) getIndexPrefix() string {
	switch {
	case f.AssignedTo != "":
		return extensionPrefix + operator.GetAssigneePrefix(f.AssignedTo)
	case f.OfferedTo != "":
		return string(appendPairKey(nil, offerListPrefix, f.OfferedTo, ""))
	case f.IsRequested && f.Holder != "":
		return string(appendPairKey(nil, requestsPrefix, f.Holder, ""))
	case f.IsOnHold && !f.HasVersion1Rows:
		return holdsPrefix
	}
	return containerPrefix
}

func (f *Filter) matches(container *Container) bool {
	isOpen := func(offer Offer) bool { return offer.IsOpen(f.Clock) }
	return (container.Holder != "" || f.IsOnHold) && (f.Holder == "" || container.Holder == f.Holder) &&
		(f.OfferedTo == "" || (container.Offer.Receiver == f.OfferedTo && isOpen(container.Offer))) &&
		(!f.IsRequested || slices.ContainsFunc(container.Requests, isOpen)) &&
		(!f.IsOnHold || len(container.Holds) > 0)
}

// ContainerFunc is GetContainer on a particular state.
type ContainerFunc func(number string) (container Container, found bool, err error)

// ListContainers returns the containers that filter selects, in the order of their numbers.
func ListContainers(
	scan contract.ScanFunc, getContainer ContainerFunc, filter Filter, after string, limit int,
) (Page[Container], error) {
	scanRows := func(visit rowVisitor) error { return scan.ScanPrefix(filter.getIndexPrefix(), after, visit) }
	return listPage(scanRows, limit, func(number, _ []byte) (Container, bool, error) {
		container, _, err := getContainer(string(number))
		return container, filter.matches(&container), err
	})
}
