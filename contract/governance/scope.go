package governance

import (
	"fmt"
	"maps"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
)

// appendScopes appends what scopeFormat adds to engineFormat.
func appendScopes(buffer []byte, change *Change) []byte {
	return codec.AppendMap(buffer, change.Scopes, func(buffer []byte, scope consortium.Scope) []byte {
		return codec.AppendString(buffer, string(scope))
	})
}

func readScopes(reader *codec.Reader) map[string]consortium.Scope {
	return codec.ReadMap(reader, func(reader *codec.Reader) consortium.Scope {
		return consortium.Scope(readString(reader))
	})
}

// setScopes applies Change.Scopes, after the other changes of rows, as the shared entry at index does.
func (e *rowEditor) setScopes(change *Change, index uint64) error {
	for _, name := range slices.Sorted(maps.Keys(change.Scopes)) {
		scope, row := change.Scopes[name], e.editActiveRow(name)
		isAdded := slices.ContainsFunc(change.AddParticipants,
			func(added consortium.Member) bool { return added.Name == name })
		switch err := scope.Validate(); {
		case err != nil:
			return err
		case row == nil:
			return fmt.Errorf("scopes: %+.40q is not a participant; a voter receives the whole chain", name)
		case scope == consortium.ScopeFull:
			row.Scope, row.ConversionIndex = "", 0
		case !row.HasViewScope() && !isAdded:
			row.Scope, row.ConversionIndex = scope, index
		default:
			row.Scope = scope
		}
	}
	return nil
}
