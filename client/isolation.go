package client

import (
	"slices"
	"strings"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/api/apijson"
)

// deepValueKey is the isolation key of a transaction with a value that is nested too deeply.
const deepValueKey = "depth"

// getIsolationKeyLocked returns a key that all transactions of a batch share. A refusal of a reader or a deep value
// does not prove that an unanswered attempt was refused too, so after a failover the batch could not be divided. The
// key of a transaction with readers lists those that no node has accepted yet.
func (c *Client) getIsolationKeyLocked(transaction *nerovav1.Transaction) (key string, newReaders []string) {
	_, custody := transaction.GetCustody()
	for _, reader := range custody.GetReaders() {
		if !c.acceptedReaders[reader] {
			newReaders = append(newReaders, reader)
		}
	}
	if len(newReaders) > 0 {
		return "readers " + strings.Join(newReaders, "\x00"), newReaders
	}
	if hasDeepValue(transaction.GetPut()) || slices.ContainsFunc(transaction.GetUpdate().GetPuts(), hasDeepValue) {
		return deepValueKey, nil
	}
	return "", nil
}

func hasDeepValue(put *nerovav1.Put) bool {
	return put.GetValueEncoding() == "" && apijson.IsNestedTooDeeply(put.GetValue())
}

// acceptReaders notes the readers of a request that has run.
func (c *Client) acceptReaders(readers []string) {
	if len(readers) == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.acceptedReaders == nil {
		c.acceptedReaders = map[string]bool{}
	}
	for _, reader := range readers {
		c.acceptedReaders[reader] = true
	}
}
