package node

import (
	"bytes"
	"crypto/ecdh"
	"fmt"
	"slices"
)

// listEncryptionKeyWarnings says if the node cannot decrypt the details that members now send to its company.
func (n *node) listEncryptionKeyWarnings() []string {
	configuration := n.service.GetProgress().Keyring.Config
	member := configuration.GetAnyMember(n.config.Company)
	if member == nil || len(member.EncryptionKey) == 0 {
		return nil
	}
	keys, _ := n.config.LoadEncryptionKeys() // An unreadable key counts as missing.
	isCurrent := func(key *ecdh.PrivateKey) bool { return bytes.Equal(key.PublicKey().Bytes(), member.EncryptionKey) }
	if slices.ContainsFunc(keys, isCurrent) {
		return nil
	}
	return []string{fmt.Sprintf("node %s lacks the company's encryption key of epoch %d, so it cannot read new "+
		"details; copy common/encryption-keys/ to it, or rotate the key", n.config.Name, configuration.Epoch)}
}
