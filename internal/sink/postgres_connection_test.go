package sink

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/test/virtualtime"
)

// describeAttempts lists each attempt of connectionString as "HOST:plaintext", "HOST:unverified" or "HOST:verified".
func describeAttempts(t *testing.T, connectionString string) string {
	config, err := parseConnectionString(connectionString)
	require.NoError(t, err, connectionString)
	var descriptions []string
	for _, attempt := range listAttempts(config) {
		mode := "unverified"
		if attempt.TLSConfig == nil {
			mode = "plaintext"
		} else if !attempt.TLSConfig.InsecureSkipVerify && attempt.TLSConfig.ServerName == attempt.Host {
			mode = "verified"
		}
		descriptions = append(descriptions, attempt.Host+":"+mode)
	}
	return strings.Join(descriptions, " ")
}

func TestRemoteHostIsVerifiedUnlessTheURLNamesAnotherMode(t *testing.T) {
	serviceFile := filepath.Join(t.TempDir(), "services")
	require.NoError(t, os.WriteFile(serviceFile, []byte("[weak]\nhost=db.test\nsslmode=disable\n"), 0o600))
	t.Setenv("PGSERVICEFILE", serviceFile)
	t.Setenv("PGSSLMODE", "")
	const loopback = "127.0.0.1:unverified 127.0.0.1:plaintext"
	for connectionString, expected := range map[string]string{
		"postgres://u@db.test/d":                           "db.test:verified",
		"postgresql://db.test?application_name=sink":       "db.test:verified",
		"postgres://u:a?sslmode=disable@db.test/d":         "db.test:verified",
		"postgres://u@localhost/d?host=db.test":            "db.test:verified",
		"postgres://u@localhost.test,[2001:db8::1]:5433/d": "localhost.test:verified 2001:db8::1:verified",
		"postgres://u@127.0.0.1,db.test/d":                 loopback + " db.test:verified",
		"postgres://u@db.test,127.0.0.1/d":                 "db.test:verified " + loopback,
		"postgres://u@/d?host=/run/postgresql,db.test":     "/run/postgresql:plaintext db.test:verified",
		"host=db.test password='sslmode=disable'":          "db.test:verified",
		"service=weak":                                  "db.test:verified",
		"postgres://u@localhost/d":                      "localhost:unverified localhost:plaintext",
		"postgres://u@[::1]/d?sslmode=verify-full":      "::1:verified",
		"postgres://u@db.test/d?sslmode=prefer":         "db.test:unverified db.test:plaintext",
		"postgres://u@db.test/d?user=v&sslmode=require": "db.test:unverified",
		"service=weak sslmode = disable":                "db.test:plaintext",
	} {
		require.Equal(t, expected, describeAttempts(t, connectionString), connectionString)
	}
	for _, connectionString := range []string{"postgres://db.test/d?sslmode=", "host=db.test sslmode=''"} {
		_, err := parseConnectionString(connectionString)
		require.ErrorContains(t, err, "empty sslmode")
	}
	t.Setenv("PGSSLMODE", "disable")
	t.Setenv("PGHOST", "db.test,127.0.0.1")
	require.Equal(t, "db.test:verified 127.0.0.1:plaintext", describeAttempts(t, "postgres:///d"))
}

func TestSilentHostDelaysTheNextOneByTheConnectTimeout(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		config, err := parseConnectionString("postgres://u@127.0.0.1:1,127.0.0.1:2/d")
		require.NoError(t, err)
		require.NotNil(t, config.ValidateConnect, "a standby is no destination")
		startTime, dials := time.Now(), []string{}
		config.DialFunc = func(ctx context.Context, _, address string) (net.Conn, error) {
			if ctx.Err() != nil {
				return nil, ctx.Err()
			}
			if dials = append(dials, fmt.Sprint(address, " after ", time.Since(startTime))); len(dials) > 1 {
				return nil, errors.New("connection refused")
			}
			local, remote := net.Pipe()
			go func() { _, _ = io.Copy(io.Discard, remote) }()
			return local, nil
		}
		_, err = pgx.ConnectConfig(t.Context(), config)
		require.ErrorContains(t, err, "connection refused")
		require.Equal(t, []string{"127.0.0.1:1 after 0s", "127.0.0.1:2 after 15s"}, dials[:2])
	})
}
