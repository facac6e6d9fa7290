package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/platform/logoutput"
	"github.com/nerova-freight/ledger/internal/sink"
)

func newSinkCommand(flags *globalFlags) *cobra.Command {
	return newGroupCommand("sink", "Keep PostgreSQL or a webhook's receiver current", newPostgresSinkCommand(flags),
		newWebhookSinkCommand(flags))
}

// setSinkRun makes command run a sink until an interrupt, which is its normal end.
func setSinkRun(
	flags *globalFlags, command *cobra.Command, run func(context.Context, *clientCall, *slog.Logger) error,
) {
	setClientRun(flags, command, func(ctx context.Context, call *clientCall, _ []string) error {
		signal.Ignore(syscall.SIGPIPE)
		output := logoutput.New(command.ErrOrStderr())
		defer output.Flush()
		if err := run(ctx, call, slog.New(slog.NewTextHandler(output, nil))); ctx.Err() == nil {
			return err
		}
		return nil
	})
}

func newPostgresSinkCommand(flags *globalFlags) *cobra.Command {
	postgres := &sink.Postgres{}
	command := &cobra.Command{
		Use: "postgres --url URL", Short: "Keep tables of containers, events, holds and records", Args: cobra.NoArgs,
		Long: `Create the tables containers, events, holds and records, and keep them equal to the API until interrupted.

Each transaction also stores its cursor, so the same command resumes after any failure.
A host other than loopback or a local socket needs sslmode=verify-full, unless the URL names another mode.`,
		Example: "  nerova sink postgres --url postgres://nerova@localhost/freight",
	}
	setSinkRun(flags, command, func(ctx context.Context, call *clientCall, logger *slog.Logger) error {
		if postgres.URL == "" || postgres.Schema == "" {
			return errors.New("--url and --schema must not be empty")
		}
		postgres.Reader, postgres.Logger = call.Client, logger
		return postgres.Run(ctx)
	})
	set := command.Flags()
	set.StringVar(&postgres.URL, "url", "", "the database's `URL`; $PGPASSWORD or ~/.pgpass can hold the password")
	set.StringVar(&postgres.Schema, "schema", "nerova", "the `NAME` of the schema for the tables")
	set.BoolVar(&postgres.SkipsRecords, "skip-records", false, "copy no private records")
	requireFlags(command, "url")
	return command
}

func newWebhookSinkCommand(flags *globalFlags) *cobra.Command {
	var filter changeFilterFlags
	request := &nerovav1.ListEntriesRequest{}
	webhook := &sink.Webhook{Request: request}
	command := &cobra.Command{
		Use: "webhook --url URL --secret-file FILE --cursor-file FILE", Args: cobra.NoArgs,
		Short: "Post the changes of the view events, signed and at least once",
		Example: `  nerova sink webhook --action held,released --owner carrier1 --after now \
    --url https://example.com/holds --secret-file holds.secret --cursor-file holds.cursor`,
	}
	setSinkRun(flags, command, func(ctx context.Context, call *clientCall, logger *slog.Logger) error {
		if request.PageSize < 1 || request.PageSize > nerovav1.MaxPageSize {
			return fmt.Errorf("--batch-size is %d, expected 1 to %d", request.PageSize, nerovav1.MaxPageSize)
		}
		request.Action, request.Container = filter.actions, filter.container
		request.Party, request.Owner = filter.party, filter.owner
		webhook.Reader, webhook.Logger = call.Client, logger
		return webhook.Run(ctx)
	})
	set := command.Flags()
	set.StringVar(&webhook.URL, "url", "", "the receiver's `URL`")
	set.StringVar(&webhook.SecretFile, "secret-file", "", "the `FILE` with the signing secret: text, or whsec_ and base64")
	set.StringVar(&webhook.CursorFile, "cursor-file", "", "the `FILE` in which the sink keeps its position")
	set.StringVar(&request.After, "after", "",
		"without a cursor file yet, start after this `POSITION`, or now (default: at the first entry)")
	set.Uint32Var(&request.PageSize, "batch-size", 100, "the most changes in one post")
	filter.register(command)
	requireFlags(command, "url", "secret-file", "cursor-file")
	return command
}
