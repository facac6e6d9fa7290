package consortiumtest

import "github.com/nerova-freight/ledger/consortium"

// ActivateContract makes the genesis configuration run a version of the custom shared contract called name.
// That changes the consortium's ID.
func (c *Consortium) ActivateContract(name string, version int) {
	if c.Config.Contracts == nil {
		c.Config.Contracts = map[string]int{}
	}
	c.Config.Contracts[name] = version
	c.ID = c.Config.ComputeID()
	for index, key := range c.Keys {
		c.Signers[index] = consortium.NewSigner(c.ID, key)
	}
	keyring, err := consortium.NewKeyring(c.ID, c.Config)
	if err != nil {
		panic(err)
	}
	c.Keyring = keyring
}
