package founding

import (
	"os"
	"path/filepath"
)

// retiredKeyDirectoryName holds signing keys that no node may have.
const retiredKeyDirectoryName = "retired-signing-keys"

// ReplaceSigningKeys moves all signing keys out of the nodes' directory, and then calls AddSigningKey.
func (c *Company) ReplaceSigningKeys() error {
	keyDirectory, retiredDirectory := c.GetPath(signingKeyDirectoryName), c.GetPath(retiredKeyDirectoryName)
	entries, err := os.ReadDir(keyDirectory)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(retiredDirectory, 0o700); err != nil {
		return err
	}
	for _, entry := range entries {
		name := entry.Name()
		if err := os.Rename(filepath.Join(keyDirectory, name), filepath.Join(retiredDirectory, name)); err != nil {
			return err
		}
	}
	_, err = c.AddSigningKey()
	return err
}
