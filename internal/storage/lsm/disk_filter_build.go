package lsm

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/nerova-freight/ledger/internal/storage/table"
)

// tableBytesPerShard gives the default tree 512 shards. One then takes 34 MB of memory for 10 billion rows.
const tableBytesPerShard = 256 << 10

// filterRebuild replaces the diskFilter of a keyspace.
type filterRebuild struct {
	keyspaceIndex int
	old           diskFilter
	// keptIndexes are the filters of old whose runs still exist.
	keptIndexes []int
	// added gets a filter, unless it is nil.
	added *run
}

// planFilterRebuild returns the next rebuild that is due, or nil. A single non-resident run needs no diskFilter.
func planFilterRebuild(manifest *Manifest, isBusy map[*run]bool, options Options, roomBytes int64) *filterRebuild {
	_, nonResident := manifest.splitByResidency(options)
	for index, keyspace := range manifest.keyspaces {
		planned := &filterRebuild{keyspaceIndex: index, old: keyspace.filter}
		for _, listed := range keyspace.runs {
			filterIndex := slices.Index(keyspace.filter.runIDs, listed.id)
			// An earlier release built disk filters for the scanned keyspaces too.
			if filterIndex >= 0 && !slices.Contains(options.ScannedKeyspaces, byte(index)) {
				planned.keptIndexes = append(planned.keptIndexes, filterIndex)
			}
			if !slices.Contains(nonResident, listed) || !listed.overlapsAny(nonResident) {
				continue
			}
			if filterIndex < 0 && !isBusy[listed] {
				planned.added = listed
			}
		}
		canAdd := planned.added != nil && len(planned.keptIndexes) < table.MaxGroupFilterCount &&
			planned.estimateWrittenBytes() <= roomBytes
		if canAdd || len(planned.keptIndexes) == 0 && len(keyspace.filter.runIDs) > 0 {
			return planned
		}
	}
	return nil
}

func (r *filterRebuild) estimateWrittenBytes() int64 {
	byteCount := r.added.summaryBytes
	for _, listed := range r.added.tables {
		byteCount += int64(listed.RowCount) * hashBytes
	}
	for _, shard := range r.old.shards {
		byteCount += shard.file.ContentBytes
	}
	return byteCount
}

// runFilterRebuild requires that the version from which planned was made is retained.
func (t *Tree) runFilterRebuild(planned *filterRebuild) error {
	var rebuilt diskFilter
	if planned.added != nil {
		files := t.newFileWriter(func() float64 { return filterShare })
		var err error
		if rebuilt, err = planned.writeFilter(files); err != nil {
			files.removeFiles()
			return err
		}
	}
	return t.editManifest(func(manifest *Manifest) error {
		manifest.keyspaces[planned.keyspaceIndex].filter = rebuilt
		return nil
	})
}

func (r *filterRebuild) writeFilter(files *fileWriter) (rebuilt diskFilter, err error) {
	shardCount := cmp.Or(len(r.old.shards), int(max(files.tree.options.TableBytes/tableBytesPerShard, 2)))
	hashes, err := createHashSpill(files.tree, shardCount)
	if err != nil {
		return rebuilt, err
	}
	defer func() { err = errors.Join(err, hashes.remove()) }()
	rows := &Iterator{keyspaces: []keyspace{{runs: []*run{r.added}}}}
	err = files.visitInBackground(context.Background(), rows,
		func(row *table.Row) error { return hashes.addHash(table.HashKey(row.Key)) })
	for _, index := range r.keptIndexes {
		rebuilt.runIDs = append(rebuilt.runIDs, r.old.runIDs[index])
	}
	rebuilt.runIDs, rebuilt.shards = append(rebuilt.runIDs, r.added.id), make([]filterShard, shardCount)
	for index := 0; index < shardCount && err == nil; index++ {
		rebuilt.shards[index], err = r.writeShard(files, hashes, index)
		err = cmp.Or(err, files.yieldUnlessClosed())
	}
	return rebuilt, err
}

func (r *filterRebuild) writeShard(files *fileWriter, hashes *hashSpill, shardIndex int) (filterShard, error) {
	var filters []table.Filter
	var keyCounts []int
	if len(r.keptIndexes) > 0 {
		old := r.old.shards[shardIndex]
		oldFilters, err := old.ReadFilters()
		if err != nil {
			return filterShard{}, err
		}
		for _, index := range r.keptIndexes {
			filters, keyCounts = append(filters, oldFilters[index]), append(keyCounts, old.GetKeyCounts()[index])
		}
	}
	added, keyCount, err := hashes.buildFilter(shardIndex)
	filters, keyCounts = append(filters, added), append(keyCounts, keyCount)
	if err == nil {
		err = files.startFile()
	}
	if err == nil {
		err = table.NewFilterGroup(nil, files.number, keyCounts).WriteFilters(files.output, filters)
	}
	if err != nil {
		return filterShard{}, err
	}
	finished, err := files.finishFile()
	if err != nil {
		return filterShard{}, err
	}
	return newFilterShard(finished, keyCounts), nil
}
