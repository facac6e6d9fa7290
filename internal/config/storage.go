package config

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"strings"
	"time"
)

const (
	defaultDiskReserve          ByteSize = 512 << 20
	defaultContainerIndexMemory ByteSize = 1 << 30
	defaultArchiveCacheSize     ByteSize = 1 << 30
	defaultLocalSize            ByteSize = 64 << 30
	defaultFilterCacheSize      ByteSize = 256 << 30
	defaultMinExportedSize      ByteSize = 256 << 20

	defaultExportInterval     = 6 * time.Hour
	defaultBaseBackupInterval = 24 * time.Hour
	defaultBackupRetention    = 7 * 24 * time.Hour

	minimumSegmentSize ByteSize = 64 << 10
	maximumSegmentSize ByteSize = 1 << 30
	// minimumTransferRate keeps concurrent transfers within their idle timeout.
	minimumTransferRate ByteSize = 1 << 20
)

// Storage tunes the chains and their transfer between nodes. Zero selects a field's default.
type Storage struct {
	// SegmentSize is the uncompressed size at which a segment is sealed. It must be the same on all nodes of the
	// company, and cannot change once the ledger exists.
	SegmentSize ByteSize `toml:"segment_size,omitempty"`
	// TransferRate limits the bytes a second that the node downloads, and those that it serves, for catch-up,
	// repair and backup.
	TransferRate ByteSize `toml:"transfer_rate,omitempty"`
	// IndexMemory limits the filters and indexes of the state that are held in memory.
	IndexMemory ByteSize `toml:"index_memory,omitempty"`
	// IndexHistoryOnDemand indexes the history of records only when a client asks for one, which saves up to 15 bytes
	// of disk for each write until then. It is off because that first request waits for the whole chain to be read. Set
	// it if no client reads histories (journal/bookings.md).
	IndexHistoryOnDemand bool `toml:"index_history_on_demand,omitempty"`
	// ContainerTableMemory limits the containers' rows that are always in memory. The others are read from the disk.
	ContainerTableMemory ByteSize `toml:"container_table_memory,omitempty"`
	// ContainerIndexMemory limits the memory of the index for lists of containers. Further rows are read from the disk.
	ContainerIndexMemory ByteSize `toml:"container_index_memory,omitempty"`
	// DiskReserve is the free space below which the node refuses new writes.
	DiskReserve ByteSize `toml:"disk_reserve,omitempty"`
	// MinSkippedEntries is the least number of shared entries that the company skips by loading a certified snapshot.
	MinSkippedEntries uint64 `toml:"min_skipped_entries,omitempty"`
	// TwoSyncs acknowledges a write after its frame and then the end marker, instead of the frame and a concurrent copy.
	// No power loss can then make a node wait for its peers or an operator. It is off because a commit takes two syncs in
	// sequence. Set it if a power loss can turn a sector that the disk is writing into other bytes than its old or its new
	// ones (journal/stamped-copy.md).
	TwoSyncs bool `toml:"two_syncs,omitempty"`
}

// defaultMinSkippedEntries have about the bytes of a snapshot of 50 million containers.
const defaultMinSkippedEntries = 40_000_000

// GetMinSkippedEntries returns MinSkippedEntries or its default.
func (s Storage) GetMinSkippedEntries() uint64 {
	return cmp.Or(s.MinSkippedEntries, defaultMinSkippedEntries)
}

// GetDiskReserve returns DiskReserve or its default.
func (s Storage) GetDiskReserve() ByteSize { return cmp.Or(s.DiskReserve, defaultDiskReserve) }

// GetContainerIndexMemory returns ContainerIndexMemory or its default.
func (s Storage) GetContainerIndexMemory() ByteSize {
	return cmp.Or(s.ContainerIndexMemory, defaultContainerIndexMemory)
}

func (s Storage) validate(checkField func(name string, err error)) {
	if s.SegmentSize != 0 && (s.SegmentSize < minimumSegmentSize || s.SegmentSize > maximumSegmentSize) {
		checkField("storage.segment_size", fmt.Errorf("is %d, expected 64KiB to 1GiB", s.SegmentSize))
	}
	if s.TransferRate != 0 && s.TransferRate < minimumTransferRate {
		checkField("storage.transfer_rate", fmt.Errorf("is %d, expected at least 1MiB", s.TransferRate))
	}
	if s.IndexMemory < 0 {
		checkField("storage.index_memory", fmt.Errorf("is %d, expected a positive size", s.IndexMemory))
	}
	if s.ContainerTableMemory < 0 {
		checkField("storage.container_table_memory", fmt.Errorf("is %d, expected a positive size", s.ContainerTableMemory))
	}
	if s.ContainerIndexMemory < 0 {
		checkField("storage.container_index_memory", fmt.Errorf("is %d, expected a positive size", s.ContainerIndexMemory))
	}
	if s.DiskReserve < 0 {
		checkField("storage.disk_reserve", fmt.Errorf("is %d, expected a positive size", s.DiskReserve))
	}
}

// Archive configures the store of the sealed segments, the cold tier and the continuous backup. An empty URL disables
// them.
type Archive struct {
	// URL is s3://BUCKET/PREFIX, or the path of an existing directory.
	URL string `toml:"url,omitempty"`
	// LocalSize is how much of the sealed segments stays on the local disk. Zero selects the default.
	LocalSize ByteSize `toml:"local_size,omitempty"`
	// CacheSize limits the local copies of the archived segments' indexes. Zero selects the default.
	CacheSize ByteSize `toml:"cache_size,omitempty"`
	// ExportInterval is the time between two exports of the old rows of the indexes. Zero selects the default.
	ExportInterval Duration `toml:"export_interval,omitempty"`
	// FilterCacheSize limits the local copies of those rows' filters. Zero selects the default.
	FilterCacheSize ByteSize `toml:"filter_cache_size,omitempty"`
	// Endpoint is the http or https URL of the S3 service.
	Endpoint string `toml:"endpoint,omitempty"`
	Region   string `toml:"region,omitempty"`
	// CredentialsFile is an AWS shared credentials file. If it is empty, the credentials come from
	// AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
	CredentialsFile string `toml:"credentials_file,omitempty"`
	// BaseBackupInterval is the time between base backups, and BackupRetention how far back a restore can go. Zero
	// selects the default.
	BaseBackupInterval Duration `toml:"base_backup_interval,omitempty"`
	BackupRetention    Duration `toml:"backup_retention,omitempty"`
	// DisableBackup saves one upload a second, and the store's space for the state and the retained log. It is off
	// because a lost site then loses every write since the last "nerova backup create". Set it if the store would be
	// lost together with the nodes anyway (journal/continuous-backup.md).
	DisableBackup bool `toml:"disable_backup,omitempty"`
}

// GetBaseBackupInterval returns BaseBackupInterval or its default.
func (a *Archive) GetBaseBackupInterval() time.Duration {
	return cmp.Or(time.Duration(a.BaseBackupInterval), defaultBaseBackupInterval)
}

// GetBackupRetention returns BackupRetention or its default.
func (a *Archive) GetBackupRetention() time.Duration {
	return cmp.Or(time.Duration(a.BackupRetention), defaultBackupRetention)
}

// GetLocalSize returns LocalSize or its default.
func (a *Archive) GetLocalSize() ByteSize { return cmp.Or(a.LocalSize, defaultLocalSize) }

// GetCacheSize returns CacheSize or its default.
func (a *Archive) GetCacheSize() ByteSize { return cmp.Or(a.CacheSize, defaultArchiveCacheSize) }

// GetFilterCacheSize returns FilterCacheSize or its default.
func (a *Archive) GetFilterCacheSize() ByteSize {
	return cmp.Or(a.FilterCacheSize, defaultFilterCacheSize)
}

// GetExportInterval returns ExportInterval or its default.
func (a *Archive) GetExportInterval() time.Duration {
	return cmp.Or(time.Duration(a.ExportInterval), defaultExportInterval)
}

// GetMinExportedSize returns the size of the indexes from which exports start. A small company gains nothing from them,
// and so depends on no archive for its writes unless it sets ExportInterval.
func (a *Archive) GetMinExportedSize() ByteSize {
	if a.ExportInterval != 0 {
		return 0
	}
	return defaultMinExportedSize
}

// GetBucket returns the parts of an s3 URL. isS3 is false for a directory.
func (a *Archive) GetBucket() (bucket, prefix string, isS3 bool) {
	path, isS3 := strings.CutPrefix(a.URL, "s3://")
	bucket, prefix, _ = strings.Cut(path, "/")
	return bucket, strings.Trim(prefix, "/"), isS3
}

func (a *Archive) resolvePaths(directory string) {
	paths := []*string{&a.CredentialsFile}
	if _, _, isS3 := a.GetBucket(); !isS3 {
		paths = append(paths, &a.URL)
	}
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(directory, *path)
		}
	}
}

func (a *Archive) validate(checkField func(name string, err error)) {
	checkSize := func(name string, value ByteSize) {
		if value < 0 {
			checkField(name, fmt.Errorf("is %d, expected a positive size", value))
		} else if value != 0 && a.URL == "" {
			checkField(name, errors.New("requires archive.url"))
		}
	}
	checkSize("archive.local_size", a.LocalSize)
	checkSize("archive.cache_size", a.CacheSize)
	checkSize("archive.filter_cache_size", a.FilterCacheSize)
	checkDuration := func(name string, value time.Duration) {
		if value != 0 && value < time.Second {
			checkField(name, fmt.Errorf("is %s, expected at least 1s", value))
		} else if value != 0 && a.URL == "" {
			checkField(name, errors.New("requires archive.url"))
		}
	}
	checkDuration("archive.export_interval", time.Duration(a.ExportInterval))
	checkDuration("archive.base_backup_interval", time.Duration(a.BaseBackupInterval))
	checkDuration("archive.backup_retention", time.Duration(a.BackupRetention))
	bucket, _, isS3 := a.GetBucket()
	if (isS3 && bucket == "") || (!isS3 && strings.Contains(a.URL, "://")) {
		checkField("archive.url", fmt.Errorf("is %q, expected s3://BUCKET/PREFIX or a directory path", a.URL))
	}
	if !isS3 {
		if a.Endpoint+a.Region+a.CredentialsFile != "" {
			checkField("archive.url",
				errors.New("must be s3://BUCKET/PREFIX, since endpoint, region or credentials_file is set"))
		}
		return
	}
	endpoint, err := url.Parse(a.Endpoint)
	if err != nil || (endpoint.Scheme != "https" && endpoint.Scheme != "http") || endpoint.Host == "" ||
		endpoint.User != nil || strings.Trim(endpoint.Path, "/") != "" {
		checkField("archive.endpoint",
			errors.New("expected https://HOST[:PORT] or http://HOST[:PORT], with no credentials or path"))
	}
}
