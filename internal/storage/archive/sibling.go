package archive

import "path"

// NewSibling returns the archive of a further chain of the same company, in the same store.
func (a *Archive) NewSibling(chainName string) *Archive {
	return &Archive{store: a.store, prefix: path.Join(path.Dir(a.prefix), chainName), aead: a.aead}
}
