package backup

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/nerova-freight/ledger/internal/assembly"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/platform/configfile"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// maxExactGeneration is the last generation whose record versions are all exact in an IEEE 754 double.
	maxExactGeneration = 1 << 53 / ledger.GenerationStride
	// maxGenerationIncrease applies above maxExactGeneration. checkSigningKeysKnown can require a skip of one.
	maxGenerationIncrease = 2
)

// listGenerationRecords returns the files that hold the generation of the company's last restore. They are beside
// configFile and backupDirectory, if any, because each restore starts from an empty data directory.
func (s *settings) listGenerationRecords(configFile, backupDirectory string) []string {
	name := fmt.Sprintf(".nerova-generation-%s-%.16s", s.Config.Company, s.Genesis.ComputeID())
	paths := []string{filepath.Join(filepath.Dir(configFile), name)}
	if backupDirectory != "" {
		paths = append(paths, filepath.Join(backupDirectory, "..", name))
	}
	return paths
}

// checkGenerationRecords returns the highest generation in the records at paths, which generation must exceed. It
// ignores a record of interruptedGeneration, in which no node has run.
func checkGenerationRecords(paths []string, generation, interruptedGeneration uint64) (highest uint64, _ error) {
	for _, path := range paths {
		used, err := assembly.ReadGenerationFile(path)
		if err != nil {
			return 0, err
		}
		if generation < used || generation == used && used != interruptedGeneration {
			return 0, fmt.Errorf("generation is %d, but %s records that the company has used generation %d; "+
				"choose a higher one on all nodes", generation, path, used)
		}
		highest = max(highest, used)
	}
	return highest, nil
}

// checkGenerationClaims returns an error unless generation is above claimed, the highest that another member knows, or
// if it exceeds maxExactGeneration without need. knownGeneration is the highest in the company's own files.
// Release 0.2.0 recorded no generation, so the error names recordPath, where the operator can.
func checkGenerationClaims(generation, claimed, knownGeneration uint64, recordPath string) error {
	switch highest := max(claimed, knownGeneration); {
	case generation <= claimed:
		return fmt.Errorf("generation is %d, but another member records that the company has used generation %d; "+
			"choose a higher one on all nodes", generation, claimed)
	case generation > max(maxExactGeneration, highest+maxGenerationIncrease):
		return fmt.Errorf("generation is %d, expected at most %d, because the highest known one is %d, and record "+
			"versions after generation %d are not exact in a JSON number; if the company has used a higher generation, "+
			"write its number to %s",
			generation, max(maxExactGeneration, highest+maxGenerationIncrease), highest, maxExactGeneration, recordPath)
	}
	return nil
}

// writeGenerationRecords only logs a failure, because a read-only directory must not prevent a restore.
func (s *settings) writeGenerationRecords(paths []string, generation uint64) {
	for _, path := range paths {
		if err := configfile.Write(path, fmt.Appendln(nil, generation), 0o644); err != nil {
			s.Logger.Warn("cannot record the generation; the next restore needs a higher one",
				"generation", generation, "error", err)
		}
	}
}

// checkSigningKeysKnown returns an error if the backup in restored does not know one of keys. Each restore is followed
// by a new signing key, so the generation after that of the backup may then have been used.
func checkSigningKeysKnown(ctx context.Context, restored *replica.Replica, keys []ed25519.PublicKey) error {
	return restored.Query(ctx, func(query *replica.Query) error {
		progress := query.GetProgress()
		member := progress.Keyring.Config.GetAnyMember(progress.Company)
		isUnknown := func(key ed25519.PublicKey) bool { return !member.SigningKey.Equal(key) && !query.IsKeyRetired(key) }
		if member == nil || !slices.ContainsFunc(keys, isUnknown) {
			return nil
		}
		return fmt.Errorf("generation %d may have been used, because this node has a signing key that the backup does "+
			"not name, as after an earlier restore; choose a higher one on all nodes, since skipping one is harmless",
			len(progress.GenerationStarts)+1)
	})
}
