package node

import (
	"context"

	"github.com/nerova-freight/ledger/internal/backup"
)

// Backup describes a backup.
type Backup = backup.Description

// VerifyOptions configure VerifyBackup.
type VerifyOptions = backup.VerifyOptions

// VerifyBackup restores a backup in a temporary directory, and describes what it holds.
func VerifyBackup(ctx context.Context, options VerifyOptions) (Backup, error) {
	return backup.Verify(ctx, options)
}
