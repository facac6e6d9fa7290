package sink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const (
	// connectTimeout limits the attempt at each address, unless connect_timeout is set.
	connectTimeout = 15 * time.Second
	defaultSSLMode = "sslmode=verify-full"
)

var (
	// urlPattern splits a URL at its query. As in libpq, the password can have a question mark.
	urlPattern = regexp.MustCompile(`(?s)^(postgres(?:ql)?://(?:[^@/]*@)?[^?]*)\??(.*)$`)
	// emptySSLModePattern matches the setting that an unset shell variable leaves, which pgx reads as prefer.
	emptySSLModePattern = regexp.MustCompile(`(^|[?&\s])sslmode\s*=\s*(&|''|$)`)
)

// addDefaultSSLMode puts defaultSSLMode before the other settings of a URL or a keyword/value string. A mode in that
// text overrides it, but one in PGSSLMODE or a service file does not.
func addDefaultSSLMode(connectionString string) string {
	if parts := urlPattern.FindStringSubmatch(connectionString); parts != nil {
		return parts[1] + "?" + defaultSSLMode + "&" + parts[2]
	}
	return defaultSSLMode + " " + connectionString
}

// listAttempts returns the combinations of host and TLS configuration that pgx tries, in order.
func listAttempts(config *pgx.ConnConfig) []*pgconn.FallbackConfig {
	first := &pgconn.FallbackConfig{Host: config.Host, Port: config.Port, TLSConfig: config.TLSConfig}
	return append([]*pgconn.FallbackConfig{first}, config.Fallbacks...)
}

// isLocalHost reports whether host is the directory of a Unix socket, or a loopback address.
func isLocalHost(host string) bool {
	network, _ := pgconn.NetworkAddress(host, 0)
	return network == "unix" || strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}

// parseConnectionString gives each host that is not local the mode verify-full, unless connectionString has another.
func parseConnectionString(connectionString string) (config *pgx.ConnConfig, err error) {
	if emptySSLModePattern.MatchString(connectionString) {
		return nil, errors.New("the URL has an empty sslmode; name a mode, or remove the setting")
	}
	config, err = pgx.ParseConfig(connectionString)
	remoteConfig, remoteErr := pgx.ParseConfig(addDefaultSSLMode(connectionString))
	if err := cmp.Or(err, remoteErr); err != nil {
		return nil, fmt.Errorf("the URL is not of the form postgres://USER@HOST/DATABASE: %w", err)
	}
	localAttempts, remoteAttempts := listAttempts(config), listAttempts(remoteConfig)
	var attempts []*pgconn.FallbackConfig
	for _, next := range localAttempts {
		hasAddress := func(other *pgconn.FallbackConfig) bool { return other.Host == next.Host && other.Port == next.Port }
		if slices.ContainsFunc(attempts, hasAddress) {
			continue
		}
		if len(attempts) > 0 && config.ValidateConnect == nil { // After a failover, an earlier host can be a standby.
			config.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsReadWrite
		}
		candidates := remoteAttempts
		if isLocalHost(next.Host) {
			candidates = localAttempts
		}
		for _, candidate := range candidates {
			if hasAddress(candidate) {
				attempts = append(attempts, candidate)
			}
		}
	}
	config.TLSConfig, config.Fallbacks = attempts[0].TLSConfig, attempts[1:]
	config.ConnectTimeout = cmp.Or(config.ConnectTimeout, connectTimeout)
	config.RuntimeParams["client_encoding"] = "UTF8"
	return config, nil
}

// openConnection parses the URL each time, so that it reads a replaced password or certificate.
func (p *Postgres) openConnection(ctx context.Context) (*pgx.Conn, error) {
	config, err := parseConnectionString(p.URL)
	if err != nil {
		return nil, err
	}
	connection, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		if !strings.Contains(p.URL, "sslmode") && slices.ContainsFunc(listAttempts(config),
			func(attempt *pgconn.FallbackConfig) bool { return !isLocalHost(attempt.Host) }) {
			err = fmt.Errorf("%w; a remote host needs %s unless the URL names another sslmode, and sslrootcert=FILE "+
				"names a private CA", err, defaultSSLMode)
		}
		return nil, err
	}
	if encoding := connection.PgConn().ParameterStatus("server_encoding"); encoding != "UTF8" {
		_ = connection.Close(ctx) // It has done nothing.
		return nil, permanentError{fmt.Errorf("the database has the encoding %s, expected UTF8", encoding)}
	}
	return connection, nil
}
