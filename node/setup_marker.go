package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/nerova-freight/ledger/internal/platform/durable"
)

// setupMarkerFileName is a file in the data directory while a restore or a bootstrap installs a ledger and a log there.
// It holds their generation. No node starts beside it, so a repetition may delete both.
const setupMarkerFileName = "setup-in-progress"

func (s *settings) getSetupMarkerFile() string {
	return filepath.Join(s.config.DataDirectory, setupMarkerFileName)
}

// runSetup calls install, which creates the ledger and the log of generation.
func (s *settings) runSetup(generation uint64, install func() error) error {
	if err := durable.CreateDirectory(s.fs, s.config.DataDirectory); err != nil {
		return err
	}
	if err := durable.WriteBytes(s.fs, s.getSetupMarkerFile(), fmt.Appendln(nil, generation)); err != nil {
		return err
	}
	if err := install(); err != nil {
		return err
	}
	if err := s.fs.Remove(s.getSetupMarkerFile()); err != nil {
		return err
	}
	return durable.SyncDirectory(s.fs, s.config.DataDirectory)
}

// discardInterruptedSetup deletes what an interrupted runSetup has created, and returns its generation, or 0 if there
// was none. The marker stays.
func (s *settings) discardInterruptedSetup() (generation uint64, err error) {
	if generation, err = readGenerationFile(s.getSetupMarkerFile()); generation == 0 {
		return 0, err
	}
	return generation, errors.Join(s.fs.RemoveAll(s.getLogDirectory()), s.fs.RemoveAll(s.getStorageDirectory()))
}

func (s *settings) checkSetupComplete() error {
	if _, err := s.fs.Stat(s.getSetupMarkerFile()); !errors.Is(err, os.ErrNotExist) {
		return errors.Join(fmt.Errorf(`%s shows that "nerova backup restore" or "nerova node bootstrap" was interrupted; `+
			"repeat that command", s.getSetupMarkerFile()), err)
	}
	return nil
}
