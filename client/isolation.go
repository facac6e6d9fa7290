package client

import (
	"slices"
	"strings"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/api/apijson"
)

const (
	// deepValueKey is the isolation key of a transaction with a value that is nested too deeply.
	deepValueKey = "depth"
	// disclosureKey is that of a disclosure. A node refuses one that follows a correction of its event in one request,
	// and may do so after it has answered that request as pending.
	disclosureKey = "disclosure"
	// singleKey is that of a transaction that shares no batch: a correction that may add a reader. Its own refusal can
	// follow such an answer too.
	singleKey = "single"
	// version6Name is a name of each transaction that needs rule version 6. An earlier one refuses its whole request.
	version6Name = "rule version 6"
)

// getIsolationKeyLocked returns a key that all transactions of a batch share. A refusal of a reader, a contract or
// a deep value does not prove that an unanswered attempt was refused too, so after a failover the batch could not be
// divided. The key lists the transaction's readers, contract or rule version that no node has accepted yet.
func (c *Client) getIsolationKeyLocked(transaction *nerovav1.Transaction) (key string, newNames []string) {
	if transaction.GetDisclose() != nil {
		return disclosureKey, nil
	}
	if correction := transaction.GetCorrect(); len(correction.GetReaders()) > 0 ||
		strings.EqualFold(correction.GetVisibility(), "public") {
		return singleKey, nil
	}
	operationName, custody := transaction.GetCustody()
	if (custody.GetHoldSite() != "" || strings.HasSuffix(operationName, "_operator")) && !c.acceptedNames[version6Name] {
		newNames = append(newNames, version6Name)
	}
	for _, reader := range custody.GetReaders() {
		if name := "reader " + reader; !c.acceptedNames[name] {
			newNames = append(newNames, name)
		}
	}
	if call := transaction.GetCall(); call != nil && !c.acceptedNames["contract "+call.Contract] {
		newNames = append(newNames, "contract "+call.Contract)
	}
	if len(newNames) > 0 {
		return strings.Join(newNames, "\x00"), newNames
	}
	if hasDeepValue(transaction.GetPut()) || slices.ContainsFunc(transaction.GetUpdate().GetPuts(), hasDeepValue) {
		return deepValueKey, nil
	}
	return "", nil
}

func hasDeepValue(put *nerovav1.Put) bool {
	return put.GetValueEncoding() == "" && apijson.IsNestedTooDeeply(put.GetValue())
}

// acceptNames notes the new names of a batch that has run.
func (c *Client) acceptNames(names []string) {
	if len(names) == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.acceptedNames == nil {
		c.acceptedNames = map[string]bool{}
	}
	for _, name := range names {
		c.acceptedNames[name] = true
	}
}
