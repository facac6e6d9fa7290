// Package continuous keeps a company's committed log and base backups in its archive, and restores a ledger from them.
//
// A point is an index of the company log with the log's digest there, so it names one history, also across rollbacks
// and restores. A log object leads from one point to another, and a base backup is the ledger at a point. Every object
// holds only committed data and is named after it, so any number of nodes can upload at once, without a lock.
// See journal/continuous-backup.md.
package continuous

import (
	"context"
	"encoding/binary"
	"path"
	"time"

	"github.com/nerova-freight/ledger/internal/company/catchup"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/archive"
	"github.com/nerova-freight/ledger/ledger"
)

// The directories below CONSORTIUM/COMPANY/backup in the store.
const (
	logDirectory        = "log"
	baseDirectory       = "bases"
	fileDirectory       = "files"
	markerDirectory     = "ends"
	successionDirectory = "successions"
	correctionDirectory = "corrections"
	damagedDirectory    = "damaged"
)

const (
	// maxConcurrentRequests applies to deletions and to checks of segments.
	maxConcurrentRequests = 8
	// A call fails after requestTimeout without progress. An upload has the time of its bytes at minBytesPerSecond in
	// addition, because those in a send buffer show no progress.
	requestTimeout    = 10 * time.Second
	minBytesPerSecond = 32 << 10
)

// Repository is the continuous backup of one company. It is safe for concurrent use.
type Repository struct {
	// LogAccess, unless nil, is called after each upload of a base backup or a log object, and after each deletion.
	LogAccess func(catchup.Access)

	objects  *archive.Archive
	segments [len(storage.ChainIDs)]*archive.Archive
	secret   *ledger.Secret
}

// NewRepository returns the repository beside the archives of a company's chains. It sends no request.
func NewRepository(segments [len(storage.ChainIDs)]*archive.Archive, secret *ledger.Secret) *Repository {
	return &Repository{objects: segments[storage.PrivateChain].NewSibling("backup"), segments: segments, secret: secret}
}

func (r *Repository) reportAccess(access catchup.Access, err error) {
	if access.IsGranted = err == nil; r.LogAccess != nil {
		r.LogAccess(access)
	}
}

func (r *Repository) writeObject(ctx context.Context, name string, data []byte) error {
	timeout := requestTimeout + time.Duration(len(data)/minBytesPerSecond)*time.Second
	ctx, cancel := archive.WithStallTimeout(ctx, timeout)
	defer cancel()
	return r.objects.WriteObject(ctx, name, data)
}

// point names the company log up to index. tag is keyed, so that the store cannot test a guess of an entry against it.
type point struct{ index, tag uint64 }

func (p point) getGeneration() uint64 { return companylog.GetLogGeneration(p.index) }

func (r *Repository) makePoint(index, digest uint64) point {
	key := r.secret.DeriveKey("backup point v1", index, digest)
	return point{index, binary.BigEndian.Uint64(key[:])}
}

// FormatTime returns the text of a restorable time, without loss of precision.
func FormatTime(value time.Time) string { return value.UTC().Format("2006-01-02T15:04:05.000Z") }

// listing is the parsed contents of one directory.
type listing[T any] struct {
	objects []T
	// unparsed has names that are relative to the repository.
	unparsed             []archive.ObjectInfo
	lastModificationTime time.Time
}

func listDirectory[T any](
	ctx context.Context, r *Repository, keys archive.KeyRange, parseName func(archive.ObjectInfo) (T, bool),
) (listed listing[T], _ error) {
	infos, err := r.objects.ListObjects(ctx, keys)
	for _, info := range infos {
		info.Name = path.Join(keys.Directory, info.Name)
		listed.lastModificationTime = getLaterTime(listed.lastModificationTime, info.ModificationTime)
		if object, isValid := parseName(info); isValid {
			listed.objects = append(listed.objects, object)
		} else {
			listed.unparsed = append(listed.unparsed, info)
		}
	}
	return listed, err
}

func getEarlierTime(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

func getLaterTime(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
