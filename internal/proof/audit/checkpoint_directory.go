package audit

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
)

// The entries of a checkpoint directory.
const (
	// checkpointPrefix and a number name the state of a passed audit. The highest number counts.
	checkpointPrefix = "checkpoint-"
	// workName holds the state of the running audit, as stateName, and the records that it has written, as recentName.
	workName   = "running-audit"
	stateName  = "state"
	recentName = "recent-records"
	lockName   = "audit.lock"
)

// checkpointDirectory lets an audit work on links to the files of the last checkpoint, which thus survives a failure.
type checkpointDirectory struct {
	fs   vfs.FS
	path string
	// names are those of the checkpoints, in ascending order.
	names []string
}

func (d *checkpointDirectory) getPath(names ...string) string {
	return d.fs.PathJoin(append([]string{d.path}, names...)...)
}

func (d *checkpointDirectory) beginAudit() (lock io.Closer, err error) {
	if err := durable.CreateDirectory(d.fs, d.path); err != nil {
		return nil, err
	}
	if lock, err = d.fs.Lock(d.getPath(lockName)); err != nil {
		return nil, fmt.Errorf("another audit may be using it: %w", err)
	}
	if err := d.linkLastCheckpoint(); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

func (d *checkpointDirectory) linkLastCheckpoint() error {
	names, err := d.fs.List(d.path)
	slices.Sort(names)
	d.names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, checkpointPrefix) })
	target := d.getPath(workName, stateName)
	err = errors.Join(err, d.fs.RemoveAll(d.getPath(workName)), durable.CreateDirectory(d.fs, target))
	if err != nil || len(d.names) == 0 {
		return err
	}
	source := d.getPath(d.names[len(d.names)-1])
	manifest, err := lsm.ReadManifest(d.fs, source)
	if err != nil {
		return err
	}
	for _, file := range manifest.ListFiles() {
		name := file.GetName()
		if err := vfs.LinkOrCopy(d.fs, d.fs.PathJoin(source, name), d.fs.PathJoin(target, name)); err != nil {
			return err
		}
	}
	return lsm.WriteManifest(d.fs, target, manifest)
}

func (d *checkpointDirectory) endAudit(hasPassed bool) (err error) {
	if hasPassed {
		var number uint64
		if len(d.names) > 0 {
			_, _ = fmt.Sscanf(d.names[len(d.names)-1], checkpointPrefix+"%d", &number) // It has been read as a checkpoint.
		}
		name := fmt.Sprintf("%s%010d", checkpointPrefix, number+1)
		err = durable.Rename(d.fs, d.getPath(workName, stateName), d.getPath(name))
		for index := 0; index < len(d.names) && err == nil; index++ {
			err = d.fs.RemoveAll(d.getPath(d.names[index]))
		}
	}
	return errors.Join(err, d.fs.RemoveAll(d.getPath(workName)))
}
