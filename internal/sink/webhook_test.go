package sink_test

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/api/apijson"
	"github.com/nerova-freight/ledger/internal/sink"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestWebhookRepeatsSignedPostsUntilTheyAreAccepted(t *testing.T) {
	t.Parallel()
	secret, posts := []byte("0123456789abcdefghijklmn"), make(chan string, 100)
	var statusCode atomic.Int32
	receiver := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		header, signature, page := request.Header, hmac.New(sha256.New, secret), &nerovav1.EntryPage{}
		if apijson.Unmarshal(body, page) != nil {
			return // The sink was stopped during the post.
		}
		signature.Write([]byte(header.Get("Webhook-Id") + "." + header.Get("Webhook-Timestamp") + "." + string(body)))
		assert.Equal(t, "v1,"+base64.StdEncoding.EncodeToString(signature.Sum(nil)), header.Get("Webhook-Signature"))
		code := int(statusCode.Load())
		writer.Header().Set("Location", "/moved")
		writer.WriteHeader(code)
		change := page.Entries[0].Change
		posts <- fmt.Sprintln(request.URL.Path, code, len(page.Entries), change.Action, change.Table, change.Deleted)
	}))
	t.Cleanup(receiver.Close)
	sandbox, directory := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1}), t.TempDir()
	carrier, customs := clustertest.NewClient(t, sandbox.Companies[0]), clustertest.NewClient(t, sandbox.Companies[3])
	newWebhook := func(reader *client.Client, action string) *sink.Webhook {
		return &sink.Webhook{
			Reader: reader, Request: &nerovav1.ListEntriesRequest{Action: []string{action}, Owner: "carrier1", PageSize: 1},
			URL: receiver.URL + "/holds", Logger: newLogger(t),
			SecretFile: filepath.Join(directory, "secret"), CursorFile: filepath.Join(directory, "cursor"),
		}
	}
	webhook := newWebhook(carrier, "held,released")
	require.NoError(t, os.WriteFile(webhook.SecretFile, []byte("whsec_"+base64.StdEncoding.EncodeToString(secret)), 0o600))
	require.ErrorContains(t, newWebhook(carrier, "hold").Run(t.Context()), `action: "hold" is not one of`)
	own, other := clustertest.FormatContainerNumber(1), clustertest.FormatContainerNumber(2)
	clustertest.Commit(t, carrier, client.Register(&client.Custody{Container: own}))
	clustertest.Commit(t, customs, client.Register(&client.Custody{Container: other}),
		client.Hold(&client.Custody{Container: other}), client.Hold(&client.Custody{Container: own}),
		client.Release(&client.Custody{Container: own}))

	const refusedPost = "/holds 307 1 held holds false\n"
	statusCode.Store(http.StatusTemporaryRedirect)
	stopSink := startSink(t, webhook.Run)
	require.Equal(t, []string{refusedPost, refusedPost}, []string{<-posts, <-posts})
	stopSink()
	require.ErrorContains(t, newWebhook(customs, "held").Run(t.Context()), `it belongs to "carrier1 of`)

	statusCode.Store(http.StatusNoContent)
	startSink(t, newWebhook(carrier, "held,released").Run)
	post := <-posts
	for post == refusedPost {
		post = <-posts
	}
	require.Equal(t, "/holds 204 1 held holds false\n", post)
	require.Equal(t, "/holds 204 1 released holds true\n", <-posts)
	stored, err := os.ReadFile(webhook.CursorFile)
	require.NoError(t, err)
	require.Contains(t, string(stored), `"cursor":"shared:`)
}
