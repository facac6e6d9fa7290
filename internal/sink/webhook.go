package sink

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/api/apijson"
	"github.com/nerova-freight/ledger/internal/platform/atomicfile"
	"github.com/nerova-freight/ledger/internal/platform/httpclient"
)

const (
	deliveryTimeout  = 30 * time.Second
	maxResponseBytes = 64 << 10
	minSecretBytes   = 16
	secretPrefix     = "whsec_"
	// idleSaveInterval is the time between two writes of a cursor that has passed no selected change.
	idleSaveInterval = 10 * time.Second
)

// Webhook posts the view EVENTS in order and at least once, with the headers of the Standard Webhooks specification.
type Webhook struct {
	Reader *client.Client
	// Request has the filters, the changes in one post as PageSize, and the After that applies without CursorFile.
	Request                     *nerovav1.ListEntriesRequest
	URL, SecretFile, CursorFile string
	Logger                      *slog.Logger

	secret []byte
	state  webhookState
}

// webhookState is the JSON document in Webhook.CursorFile.
type webhookState struct {
	Source string `json:"source"`
	Cursor string `json:"cursor"`
}

var webhookClient = httpclient.New(deliveryTimeout)

// Run returns when ctx ends, or with an error that a retry cannot resolve.
func (w *Webhook) Run(ctx context.Context) (err error) {
	if target, err := url.Parse(w.URL); err != nil || target.Hostname() == "" ||
		(target.Scheme != "https" && target.Scheme != "http") {
		return errors.New("the webhook's URL is not of the form https://HOST/PATH or http://HOST/PATH")
	}
	if w.secret, err = readSecret(w.SecretFile); err != nil {
		return fmt.Errorf("secret file %s: %w", w.SecretFile, err)
	}
	if err := w.loadCursor(ctx); err != nil {
		return err
	}
	var saveTime time.Time
	err = retryWithBackoff(ctx, w.Logger, func() error {
		return followEvents(ctx, w.Reader, w.Request, func(page *nerovav1.EntryPage) error {
			if len(page.Entries) > 0 {
				body := apijson.Marshal(page)
				if err := retryWithBackoff(ctx, w.Logger, func() error { return w.postBody(ctx, body) }); err != nil {
					return err
				}
			} else if page.Cursor == w.state.Cursor || time.Since(saveTime) < idleSaveInterval {
				return nil
			}
			saveTime = time.Now()
			return w.saveCursor(page.Cursor)
		})
	})
	if errors.Is(err, client.ErrPositionLost) {
		return fmt.Errorf("%w; undo the later changes in the receiver, delete %s, and start after that position",
			err, w.CursorFile)
	}
	return err
}

// readSecret returns the text of the file at path, or its base64 after secretPrefix.
func readSecret(path string) ([]byte, error) {
	secret, err := os.ReadFile(path)
	secret = bytes.TrimSpace(secret)
	if encoded, isEncoded := strings.CutPrefix(string(secret), secretPrefix); isEncoded {
		secret, err = base64.StdEncoding.DecodeString(encoded)
	}
	if err == nil && len(secret) < minSecretBytes {
		return nil, fmt.Errorf("the secret has %d bytes, expected at least %d", len(secret), minSecretBytes)
	}
	return secret, err
}

// loadCursor sets Request.After from CursorFile, which it creates if it is missing.
func (w *Webhook) loadCursor(ctx context.Context) error {
	source, err := describeSource(ctx, w.Reader)
	if err != nil {
		return err
	}
	data, err := os.ReadFile(w.CursorFile)
	if errors.Is(err, fs.ErrNotExist) {
		// The node checks the filters and the position before they are stored.
		w.Request.View, w.Request.Linearizable = nerovav1.View_EVENTS, true
		page, err := w.Reader.ListEntries(ctx, w.Request)
		if err != nil {
			return err
		}
		if w.state.Source = source; w.Request.After == nerovav1.AfterNow {
			w.Request.After = page.Cursor
		}
		return w.saveCursor(w.Request.After)
	}
	if err == nil {
		err = json.Unmarshal(data, &w.state)
	}
	if err == nil && w.state.Source != source {
		err = fmt.Errorf("it belongs to %q, but the profile to %q", w.state.Source, source)
	}
	if err != nil {
		return fmt.Errorf("cursor file %s: %w", w.CursorFile, err)
	}
	w.Request.After = w.state.Cursor
	return w.saveCursor(w.state.Cursor)
}

func (w *Webhook) saveCursor(cursor string) error {
	w.state.Cursor = cursor
	return atomicfile.Write(w.CursorFile, 0o600, func(file io.Writer) error {
		return json.NewEncoder(file).Encode(w.state)
	})
}

func (w *Webhook) postBody(ctx context.Context, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.URL, bytes.NewReader(body))
	if err != nil {
		return err
	}
	id, timestamp := fmt.Sprintf("msg_%.16x", sha256.Sum256(body)), strconv.FormatInt(time.Now().Unix(), 10)
	signature := hmac.New(sha256.New, w.secret)
	fmt.Fprintf(signature, "%s.%s.%s", id, timestamp, body)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Webhook-Id", id)
	request.Header.Set("Webhook-Timestamp", timestamp)
	request.Header.Set("Webhook-Signature", "v1,"+base64.StdEncoding.EncodeToString(signature.Sum(nil)))
	response, err := webhookClient.Do(request)
	if err != nil {
		// The outer error has the whole URL, which can hold a credential.
		return fmt.Errorf("post to %s: %w", request.URL.Host, cmp.Or(errors.Unwrap(err), err))
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxResponseBytes) // This only lets the connection be reused.
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("post to %s: HTTP status %d, expected 2xx", request.URL.Host, response.StatusCode)
	}
	return nil
}
