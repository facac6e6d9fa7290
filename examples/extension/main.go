// Command extension is nerova with one more global engine and one more
// contract. It uses only the ledger module's public packages.
package main

import (
	"example.com/extension/berth"
	"example.com/extension/roundrobin"

	"github.com/nerova-freight/ledger/command"
	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/node"
)

func main() {
	command.Main(node.Extensions{
		GlobalEngines: []global.Factory{roundrobin.Factory},
		Contracts:     []contract.Contract{berth.Contract{}},
	})
}
