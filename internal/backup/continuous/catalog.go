package continuous

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/storage/archive"
)

// catalog is the graph of a repository: the points that can be restored, and the log objects between them.
type catalog struct {
	// bases is sorted by index, and then by upload. One that is appended after the listing is not in the graph.
	bases               []baseBackup
	logObjects, markers []logObject
	successions         []succession
	corrections         []correction
	unparsed            []archive.ObjectInfo
	// correctedTimes is the contents of corrections.
	correctedTimes map[point]time.Time
	// storeTime is the store's clock at the last upload.
	storeTime time.Time

	// outgoing has a key for each point that can be restored.
	outgoing, incoming map[point][]edge
	// corruptSuccessors has the unreadable objects that span a point, and may therefore continue it.
	corruptSuccessors map[point][]logObject
	// enclosingEnds has, for the end marker of a lost base backup within a log object, the end of that object.
	enclosingEnds map[point]point
	timelines     []Timeline
}

// edge is the entries of object after start, which is the object's start or a point within it.
type edge struct {
	start  point
	object logObject
}

// loadCatalog lists in the reverse order of the uploads, so that it sees no object without one that precedes it.
func (r *Repository) loadCatalog(ctx context.Context) (*catalog, error) {
	markers, err := listDirectory(ctx, r, archive.KeyRange{Directory: markerDirectory}, parseMarkerName)
	if err != nil {
		return nil, err
	}
	bases, err := r.listBases(ctx)
	if err != nil {
		return nil, err
	}
	log, err := listDirectory(ctx, r, archive.KeyRange{Directory: logDirectory}, parseLogName)
	if err != nil {
		return nil, err
	}
	successions, err := listDirectory(ctx, r, archive.KeyRange{Directory: successionDirectory}, parseSuccessionName)
	if err != nil {
		return nil, err
	}
	corrections, err := listDirectory(ctx, r, archive.KeyRange{Directory: correctionDirectory}, parseCorrectionName)
	if err != nil {
		return nil, err
	}
	c := &catalog{
		bases: bases.objects, logObjects: log.objects, markers: markers.objects, successions: successions.objects,
		unparsed: slices.Concat(
			markers.unparsed, bases.unparsed, log.unparsed, successions.unparsed, corrections.unparsed),
		corrections: corrections.objects,
		storeTime:   getLaterTime(bases.lastModificationTime, log.lastModificationTime),
		outgoing:    map[point][]edge{}, incoming: map[point][]edge{}, corruptSuccessors: map[point][]logObject{},
		enclosingEnds: map[point]point{},
	}
	slices.SortFunc(c.bases, func(a, b baseBackup) int {
		return cmp.Or(cmp.Compare(a.point.index, b.point.index), a.storeTime.Compare(b.storeTime), a.time.Compare(b.time))
	})
	if c.correctedTimes, err = r.readCorrectedTimes(ctx, c.corrections); err != nil {
		return nil, err
	}
	if err := r.linkPoints(ctx, c); err != nil {
		return nil, err
	}
	c.timelines, err = r.listTimelines(ctx, c)
	return c, err
}

// linkPoints follows the log from each base backup. The names link most objects.
func (r *Repository) linkPoints(ctx context.Context, c *catalog) (err error) {
	namedEdges, isLogEnd := map[point][]edge{}, map[point]bool{}
	for _, object := range c.logObjects {
		namedEdges[object.start] = append(namedEdges[object.start], edge{object.start, object})
		isLogEnd[object.end] = true
	}
	visitPoints(listPoints(c.bases), func(current point) (next []point) {
		edges := namedEdges[current]
		if len(edges) == 0 && err == nil {
			edges, err = r.findEnclosingObjects(ctx, c, current)
		}
		c.outgoing[current] = edges
		for _, found := range edges {
			c.incoming[found.object.end] = append(c.incoming[found.object.end], found)
			next = append(next, found.object.end)
		}
		return next
	})
	for _, marker := range c.markers {
		if _, isRestorable := c.outgoing[marker.end]; !isRestorable && !isLogEnd[marker.end] && err == nil {
			var edges []edge
			if edges, err = r.findEnclosingObjects(ctx, c, marker.end); len(edges) > 0 {
				c.enclosingEnds[marker.end] = edges[0].object.end
			}
		}
	}
	return err
}

// findEnclosingObjects reads the objects that span the index of start. Such a point is that of a base backup, or the
// end of what a deposed leader has uploaded.
func (r *Repository) findEnclosingObjects(ctx context.Context, c *catalog, start point) ([]edge, error) {
	var edges []edge
	for _, object := range c.logObjects {
		if start.index <= object.start.index || object.end.index <= start.index {
			continue
		}
		contents, err := r.readLogObject(ctx, object)
		if ignoreCorruption(err) != nil {
			return nil, err
		}
		if err != nil {
			c.corruptSuccessors[start] = append(c.corruptSuccessors[start], object)
		} else if r.makePoint(start.index, contents.entries[start.index-object.start.index-1].Digest) == start {
			edges = append(edges, edge{start, object})
		}
	}
	return edges, nil
}

// visitPoints calls visit once for each of pending, and for each point that a call returns.
func visitPoints(pending []point, visit func(point) []point) {
	for isVisited := map[point]bool{}; len(pending) > 0; pending = pending[1:] {
		if current := pending[0]; !isVisited[current] {
			isVisited[current] = true
			pending = append(pending, visit(current)...)
		}
	}
}

func listPoints(bases []baseBackup) (points []point) {
	for _, base := range bases {
		points = append(points, base.point)
	}
	return points
}

// listUnreachableObjects returns the log objects and the end markers that none of bases leads to.
func (c *catalog) listUnreachableObjects(bases []baseBackup) []logObject {
	isReachable, isRestorable := map[logObject]bool{}, map[point]bool{}
	visitPoints(listPoints(bases), func(current point) (next []point) {
		isRestorable[current] = true
		for _, found := range c.outgoing[current] {
			isReachable[found.object] = true
			next = append(next, found.object.end)
		}
		return next
	})
	return slices.DeleteFunc(slices.Concat(c.logObjects, c.markers), func(object logObject) bool {
		return isReachable[object] ||
			object.isEndMarker() && isRestorable[cmp.Or(c.enclosingEnds[object.end], object.end)]
	})
}
