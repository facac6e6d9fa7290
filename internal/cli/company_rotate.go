package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/nerova-freight/ledger/internal/founding"
)

const rotationInstructions = `Generated a new signing key, encryption key and CA. To finish:
  1. Copy common/ to the nodes %s, and common/ca.pem to all clients.
  2. Publish %s for "nerova governance update-company". Its approval ends the use of the old keys.
  3. Run "nerova company rotate-ca activate" and then "retire", as they describe. That ends the use of the old CA.
Replace these yourself, because a node has seen them:
  - client tokens, with "nerova token issue" and "nerova token revoke";
  - the credentials of the archive store.
These cannot be replaced:
  - the company secret, which decrypts the company's archived segments for anybody who can read the store;
  - the earlier encryption keys, which decrypt the details that were shared with the company until now.`

func newRotateCommand(flags *companyFlags) *cobra.Command {
	return flags.newSigningKeyCommand("rotate", "Replace every key that a node holds and that can be replaced",
		func(company *founding.Company) (string, error) {
			var names []string
			for _, node := range company.Nodes {
				names = append(names, node.Name)
			}
			memberFile := company.GetPath(founding.MemberFileName)
			return fmt.Sprintf(rotationInstructions, strings.Join(names, ", "), memberFile), company.RotateKeys()
		})
}

func addCertificateHostFlag(command *cobra.Command, hosts *[]string) {
	command.Flags().StringSliceVar(hosts, "certificate-host", nil,
		"further DNS `NAMES` or IP addresses for every node's certificate, such as a load balancer's")
}
