package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
)

func Example() {
	ledger, err := client.Open("carrier1/profile.toml")
	if err != nil {
		log.Fatal(err)
	}
	defer ledger.Close()

	response, err := ledger.Submit(
		context.Background(),
		client.Handoff(&client.Custody{Container: "CSQU3054383", To: "port1"}),
	)
	switch {
	case errors.Is(err, client.ErrPending):
		fmt.Println("the handoff may still commit:", err)
	case err != nil:
		fmt.Println("nothing was written:", err)
	case response.Status == nerovav1.Status_REJECTED:
		fmt.Println("rejected:", response.Results[0].Reason)
	default:
		fmt.Println(response.Results[0].Action, "at", response.Results[0].Position)
	}
}
