package assembly

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/nerova-freight/ledger/internal/platform/durable"
)

// setupMarkerFileName is a file in the data directory while a restore or a bootstrap installs a ledger and a log there.
// It holds their generation. No node starts beside it.
const setupMarkerFileName = "setup-in-progress"

// interruptedSetupPrefix starts the name of a directory with the log and the ledger that a repetition has found.
const interruptedSetupPrefix = "interrupted-setup-"

// GetSetupMarkerFile returns the path of the file that exists during RunSetup.
func (s *Settings) GetSetupMarkerFile() string {
	return filepath.Join(s.Config.DataDirectory, setupMarkerFileName)
}

// RunSetup calls install, which creates the ledger and the log of generation.
func (s *Settings) RunSetup(generation uint64, install func() error) error {
	if err := durable.CreateDirectory(s.FS, s.Config.DataDirectory); err != nil {
		return err
	}
	if err := durable.WriteBytes(s.FS, s.GetSetupMarkerFile(), fmt.Appendln(nil, generation)); err != nil {
		return err
	}
	if err := install(); err != nil {
		return err
	}
	if err := s.FS.Remove(s.GetSetupMarkerFile()); err != nil {
		return err
	}
	return durable.SyncDirectory(s.FS, s.Config.DataDirectory)
}

// DiscardInterruptedSetup clears the way for a repetition of an interrupted RunSetup, and returns its generation, or 0
// if there was none. The marker stays. It moves the log and the ledger aside, because an operator may have replaced
// them with the company's only copy.
func (s *Settings) DiscardInterruptedSetup() (generation uint64, err error) {
	if generation, err = ReadGenerationFile(s.GetSetupMarkerFile()); generation == 0 {
		return 0, err
	}
	directories := slices.DeleteFunc([]string{s.GetLogDirectory(), s.GetStorageDirectory()}, func(path string) bool {
		_, err := s.FS.Stat(path)
		return errors.Is(err, os.ErrNotExist)
	})
	if len(directories) == 0 {
		return generation, nil
	}
	target, err := os.MkdirTemp(s.Config.DataDirectory, interruptedSetupPrefix)
	if err != nil {
		return 0, err
	}
	s.Logger.Warn("moving the data of an interrupted setup aside; delete it unless you had moved a surviving ledger back",
		"directory", target)
	for _, directory := range directories {
		err = errors.Join(err, durable.Rename(s.FS, directory, filepath.Join(target, filepath.Base(directory))))
	}
	return generation, errors.Join(err, durable.SyncDirectory(s.FS, s.Config.DataDirectory))
}

// CheckSetupComplete returns an error if RunSetup was interrupted.
func (s *Settings) CheckSetupComplete() error {
	if _, err := s.FS.Stat(s.GetSetupMarkerFile()); !errors.Is(err, os.ErrNotExist) {
		return errors.Join(fmt.Errorf(`%s shows that "nerova backup restore" or "nerova node bootstrap" was interrupted; `+
			"repeat that command, or delete that file if you have moved a surviving log and ledger back",
			s.GetSetupMarkerFile()), err)
	}
	return nil
}

// ReadGenerationFile returns 0 if the file at path is absent.
func ReadGenerationFile(path string) (uint64, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	generation, err := strconv.ParseUint(strings.TrimSpace(string(data)), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%s does not hold the number of a generation", path)
	}
	return generation, nil
}
