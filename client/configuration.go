package client

import (
	"encoding/json"
	"fmt"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/consortium"
)

// ParseConfiguration returns the configuration in a response of GetConfiguration, with its participants.
func ParseConfiguration(message *nerovav1.Configuration) (*consortium.Config, error) {
	config, err := consortium.ParseConfig(message.GetConfig())
	if err != nil {
		return nil, err
	}
	rows := make([]consortium.Participant, len(message.GetParticipants()))
	for index, row := range message.GetParticipants() {
		rows[index].Status, rows[index].Version = consortium.ParticipantStatus(row.Status), row.Version
		rows[index].Scope, rows[index].InspectQuota = consortium.Scope(row.Scope), int(row.InspectQuota)
		if err := json.Unmarshal(row.Config, &rows[index].Member); err != nil {
			return nil, fmt.Errorf("config of participant %s is not valid JSON: %w", row.Name, err)
		}
	}
	return config.WithParticipants(config.Participants.Update(rows)), nil
}
