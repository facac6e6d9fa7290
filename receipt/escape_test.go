package receipt_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/receipt"
)

func TestReceiptWithJSONEscapesIsValid(t *testing.T) {
	escaper := strings.NewReplacer("/", `\/`, "+", `\u002B`, "=", `\u003d`)
	for _, name := range receiptNames {
		escaped := escaper.Replace(string(readTestFile(t, name)))
		_, err := receipt.Verify(readTestFile(t, "genesis"), []byte(escaped))
		require.NoError(t, err, name)
	}
}
