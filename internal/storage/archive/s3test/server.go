// Package s3test runs a real S3 server for tests.
package s3test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	s3StartTimeout = 2 * time.Minute
	s3Identities   = `{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
		"credentials": [{"accessKey": "test-id", "secretKey": "test-secret"}]}]}`
)

// WriteCredentials returns a credentials file. The server accepts the secret "test-secret".
func WriteCredentials(t *testing.T, secret string) string {
	path := filepath.Join(t.TempDir(), "credentials")
	require.NoError(t,
		os.WriteFile(path, []byte("[default]\naws_access_key_id = test-id\naws_secret_access_key = "+secret+"\n"), 0o600))
	return path
}

// findFreePorts returns ports that stay free until the server binds them: they lie below the kernel's ephemeral
// range and below the ports of the test clusters.
func findFreePorts(t *testing.T, count int) (ports []int) {
	const lowestPort, portCount = 8000, 2000
	for _, offset := range rand.Perm(portCount) {
		if listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp",
			fmt.Sprint("127.0.0.1:", lowestPort+offset)); err == nil {
			require.NoError(t, listener.Close())
			if ports = append(ports, lowestPort+offset); len(ports) == count {
				break
			}
		}
	}
	require.Len(t, ports, count)
	return ports
}

// StartServer starts SeaweedFS with bucket on loopback ports, and returns its endpoint and a function that kills it.
func StartServer(t *testing.T, bucket string) (endpoint string, stop func()) {
	executable, err := exec.LookPath("weed")
	if err != nil && os.Getenv("CI") != "true" {
		t.Skip("the S3 test needs SeaweedFS: put weed on PATH (conda-forge package seaweedfs)")
	}
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "s3.json"), []byte(s3Identities), 0o600))
	arguments := strings.Fields(`server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false
		-master.raftHashicorp -master.electionTimeout=1s -master.volumeSizeLimitMB=64 -volume.max=20
		-volume.minFreeSpace=1MiB -filer.localSocket=filer.sock
		-s3 -s3.config=s3.json -s3.localSocket=s3.sock -s3.port.iceberg=0`)
	ports := findFreePorts(t, 8)
	for index, service := range []string{"s3", "master", "volume", "filer"} {
		arguments = append(arguments, fmt.Sprintf("-%s.port=%d", service, ports[2*index]),
			fmt.Sprintf("-%s.port.grpc=%d", service, ports[2*index+1]))
	}
	ctx, cancel := context.WithCancel(t.Context())
	var output bytes.Buffer
	server := exec.CommandContext(ctx, executable, arguments...)
	server.Dir, server.Stdout, server.Stderr = directory, &output, &output
	require.NoError(t, server.Start())
	stop = func() {
		cancel()
		_ = server.Wait() // It reports the kill, or a second call.
	}
	t.Cleanup(func() {
		if stop(); t.Failed() {
			t.Log(output.String())
		}
	})
	address := fmt.Sprint("127.0.0.1:", ports[0])
	client, err := minio.New(address, &minio.Options{
		Creds: credentials.NewStaticV4("test-id", "test-secret", ""), Region: "us-east-1", MaxRetries: 1,
	})
	require.NoError(t, err)
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		_ = client.MakeBucket(ctx, bucket, minio.MakeBucketOptions{}) // It may exist from an earlier attempt.
		_, err := client.PutObject(ctx, bucket, "probe", strings.NewReader("x"), 1, minio.PutObjectOptions{})
		require.NoError(attempt, err)
	}, s3StartTimeout, 100*time.Millisecond)
	return "http://" + address, stop
}
