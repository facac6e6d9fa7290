package sink

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/consortium"
)

const configurationCheckInterval = time.Second

// copyCustody maintains the tables containers, events and holds until an error occurs.
func (s *postgresSession) copyCustody(ctx context.Context) error {
	var checkTime time.Time
	request := &nerovav1.ListEntriesRequest{After: s.cursor, PageSize: nerovav1.MaxPageSize}
	err := s.refreshContainers(ctx)
	if err != nil {
		return err
	}
	err = followEvents(ctx, s.Reader, request, func(page *nerovav1.EntryPage) (err error) {
		if page.Cursor != s.cursor {
			err = s.commitChanges(ctx, func() error {
				s.cursor = page.Cursor
				return s.sendBatch(ctx, func(batch *pgx.Batch) { s.tables.queueChanges(batch, page.Entries) })
			})
		}
		if err == nil && time.Since(checkTime) >= configurationCheckInterval {
			checkTime, err = time.Now(), s.refreshContainers(ctx)
		}
		return err
	})
	if !isPositionLost(err) {
		return err
	}
	s.Logger.Warn("the ledger has lost the cursor's entry, so containers, events and holds are copied again", "cause", err)
	err = s.commitChanges(ctx, func() error {
		s.cursor = ""
		return s.clearTables(ctx, "containers", "events", "holds")
	})
	if err != nil {
		return err
	}
	return s.copyCustody(ctx)
}

// computeConfigurationDigest covers the reserved prefixes and the corrections of the shared time.
func computeConfigurationDigest(configuration *nerovav1.Configuration) (string, error) {
	var config consortium.Config
	digest, err := sha256.New(), json.Unmarshal(configuration.Config, &config)
	addMember := func(member *consortium.Member, status string) {
		for _, prefix := range member.Prefixes {
			fmt.Fprintln(digest, prefix, member.Name, status)
		}
	}
	for index := range config.Members {
		addMember(&config.Members[index], "")
	}
	for _, participant := range configuration.Participants {
		var member consortium.Member
		err = errors.Join(err, json.Unmarshal(participant.Config, &member))
		addMember(&member, participant.Status)
	}
	fmt.Fprintln(digest, len(config.TimeCorrections))
	return fmt.Sprintf("%x", digest.Sum(nil)), err
}

// refreshContainers copies the list of containers if governance may have changed their owners or times, for which the
// feed has no changes.
func (s *postgresSession) refreshContainers(ctx context.Context) error {
	configuration, err := s.Reader.GetConfiguration(ctx, &nerovav1.GetConfigurationRequest{})
	if err != nil {
		return err
	}
	digest, err := computeConfigurationDigest(configuration)
	if err != nil || digest == s.configurationDigest {
		return err
	}
	return s.commitChanges(ctx, func() error {
		s.configurationDigest = digest
		request := &nerovav1.ListContainersRequest{PageSize: nerovav1.MaxPageSize}
		for hasMore := s.cursor != ""; hasMore; hasMore = request.PageToken != "" {
			page, err := s.Reader.ListContainers(ctx, request)
			if err != nil {
				return err
			}
			batch := &pgx.Batch{}
			for _, container := range page.Containers {
				if container.HeldSince == nil && container.LastEvent.GetDetailsAccess() == nerovav1.DetailsAccess_UNAVAILABLE {
					return fmt.Errorf("the history of %s is unavailable", container.Container)
				}
				s.tables.queueContainer(batch, container.Container, container)
			}
			if err := s.connection.SendBatch(ctx, batch).Close(); err != nil {
				return err
			}
			request.PageToken = page.NextPageToken
		}
		return nil
	})
}

// copyRecords maintains the table records until an error occurs.
func (s *postgresSession) copyRecords(ctx context.Context) error {
	for needsList := s.cursor == ""; ; needsList = true {
		if needsList {
			if err := s.commitChanges(ctx, func() error { return s.replaceRecords(ctx) }); err != nil {
				return err
			}
		}
		err := s.followRecords(ctx)
		if !isPositionLost(err) {
			return err
		}
		s.Logger.Warn("the ledger has lost the cursor's entry, so the records are copied again", "cause", err)
	}
}

// replaceRecords copies a list of all records, and sets the cursor to its position.
func (s *postgresSession) replaceRecords(ctx context.Context) error {
	if err := s.clearTables(ctx, "records"); err != nil {
		return err
	}
	for page, err := range s.Reader.WatchRecords(ctx, "", "") {
		if err == nil {
			err = s.writeRecords(ctx, page)
		}
		if err != nil || page.Cursor != "" {
			return err
		}
	}
	return ctx.Err()
}

func (s *postgresSession) followRecords(ctx context.Context) error {
	for page, err := range s.Reader.WatchRecords(ctx, "", s.cursor) {
		if err == nil && page.Cursor != s.cursor {
			err = s.commitChanges(ctx, func() error { return s.writeRecords(ctx, page) })
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (s *postgresSession) writeRecords(ctx context.Context, page *nerovav1.ListRecordChangesResponse) error {
	s.cursor = page.Cursor
	return s.sendBatch(ctx, func(batch *pgx.Batch) { s.tables.queueRecords(batch, page.Changes) })
}
