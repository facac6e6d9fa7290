package token

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/go-jose/go-jose/v4"

	"github.com/nerova-freight/ledger/internal/platform/httpclient"
)

const (
	// keyRefreshInterval bounds how long a key stays valid after a reachable issuer has removed it.
	keyRefreshInterval = time.Minute
	// minFetchInterval limits the requests that tokens with unknown keys cause.
	minFetchInterval = time.Second
	fetchTimeout     = 5 * time.Second
	maxDocumentBytes = 1 << 20
)

// issuer holds the public keys of an OpenID Connect provider. During an outage it keeps the last ones that it fetched.
type issuer struct {
	url    string
	logger *slog.Logger

	mutex sync.Mutex
	keys  []jose.JSONWebKey
	// attemptTime is the start of the last fetch, and fetchTime that of the last successful one.
	attemptTime, fetchTime time.Time
	// fetchDone is nil unless a fetch is scheduled or running.
	fetchDone chan struct{}
	isFailing bool
}

func (i *issuer) getKeys() (keys []jose.JSONWebKey, fetchTime time.Time) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.keys, i.fetchTime
}

// startFetch fetches the keys in the background, unless the last attempt is younger than maxAge. It returns a channel
// that is closed after the present fetch, or nil if there is none.
func (i *issuer) startFetch(maxAge time.Duration) <-chan struct{} {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if age := time.Since(i.attemptTime); i.fetchDone == nil && age >= maxAge {
		i.fetchDone = make(chan struct{})
		time.AfterFunc(minFetchInterval-age, i.updateKeys)
	}
	return i.fetchDone
}

func (i *issuer) updateKeys() {
	startTime := time.Now()
	keys, err := fetchKeys(i.url)
	if err != nil && !i.isFailing {
		i.logger.Warn("the keys of an OpenID Connect issuer cannot be fetched; any earlier ones stay in use",
			"issuer", i.url, "error", err)
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.attemptTime, i.isFailing = startTime, err != nil; err == nil {
		i.keys, i.fetchTime = keys, startTime
	}
	close(i.fetchDone)
	i.fetchDone = nil
}

func fetchKeys(issuerURL string) (keys []jose.JSONWebKey, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), fetchTimeout)
	defer cancel()
	var discovery struct {
		Issuer  string `json:"issuer"`
		KeysURL string `json:"jwks_uri"`
	}
	discoveryURL := strings.TrimSuffix(issuerURL, "/") + "/.well-known/openid-configuration"
	if err := fetchJSON(ctx, discoveryURL, &discovery); err != nil {
		return nil, err
	}
	if discovery.Issuer != issuerURL {
		return nil, fmt.Errorf("%s has the issuer %.200q, expected %q", discoveryURL, discovery.Issuer, issuerURL)
	}
	var keySet struct {
		Keys []json.RawMessage `json:"keys"`
	}
	if err := fetchJSON(ctx, discovery.KeysURL, &keySet); err != nil {
		return nil, err
	}
	for _, encoded := range keySet.Keys {
		var key jose.JSONWebKey // RFC 7517 tells a reader to skip the keys that it cannot use.
		if key.UnmarshalJSON(encoded) == nil && key.IsPublic() && key.Use != "enc" {
			keys = append(keys, key)
		}
	}
	if keySet.Keys == nil {
		return nil, fmt.Errorf(`%s has no field "keys"`, discovery.KeysURL)
	}
	return keys, nil
}

func fetchJSON(ctx context.Context, address string, document any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err = errors.Join(err, checkURL(address)); err != nil {
		return err
	}
	response, err := httpclient.New(fetchTimeout).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s has the status %d, expected 200", address, response.StatusCode)
	}
	return json.NewDecoder(io.LimitReader(response.Body, maxDocumentBytes)).Decode(document)
}

// checkURL refuses an address from which the network could substitute keys.
func checkURL(address string) error {
	parsed, err := url.Parse(address)
	if err != nil || parsed.Host == "" || (parsed.Scheme != "https" && (parsed.Scheme != "http" ||
		(parsed.Hostname() != "localhost" && !net.ParseIP(parsed.Hostname()).IsLoopback()))) {
		return fmt.Errorf("the URL is %.200q, expected https://, or http:// with a loopback address", address)
	}
	return nil
}
