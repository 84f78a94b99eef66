package undo

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
	"github.com/rovana-cloud/kshard/internal/tools/kubecheck"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

// Selection is the union of some spans and some Kubernetes namespaces.
type Selection struct {
	Spans []keyspace.Span
	// Namespaces selects the objects of all types in each namespace, and the Namespace object.
	Namespaces []string
}

// findNamespace returns the namespace that key belongs to or defines.
func findNamespace(layout keyspace.Layout, key string) (name string, hasNamespace bool) {
	if scope := layout.ParseScope(key); scope.Namespace != "" {
		return scope.Namespace[len(scope.Type) : len(scope.Namespace)-1], true
	}
	return parseNamespaceKey(layout, key)
}

func (s Selection) containsKey(layout keyspace.Layout, key string) bool {
	namespace, hasNamespace := findNamespace(layout, key)
	return (hasNamespace && slices.Contains(s.Namespaces, namespace)) ||
		slices.ContainsFunc(s.Spans, func(span keyspace.Span) bool { return span.ContainsKey(key) })
}

// parseNamespaceKey returns the name of the Namespace object at key, if it is one.
func parseNamespaceKey(layout keyspace.Layout, key string) (name string, isNamespace bool) {
	return strings.CutPrefix(key, layout.Prefix+kubecheck.NamespaceType)
}

// objectLocation identifies an object of a File.
type objectLocation struct {
	page             backup.Position
	index, byteCount int
	// rank orders the writes. It is the create revision, so that an owner precedes its dependents, which
	// the garbage collector would otherwise delete. A Namespace object comes last: until it exists,
	// the API servers refuse the replacements that controllers try to create for missing dependents.
	rank domain.Revision
}

// selectedObjects describes the objects of a File that a Selection contains.
type selectedObjects struct {
	// locations are in ascending rank.
	locations []objectLocation
	// namespaces has the objects' namespaces. A value is kubecheck.DeletionNone unless that Namespace is selected.
	namespaces map[string]kubecheck.DeletionState
	// hasAllocations is true if a Service, an IPAddress or an allocation bitmap is selected.
	hasAllocations bool
	// unmatchedSelectors describes the spans and namespaces without an object.
	unmatchedSelectors []string
	// savedFormats has the headers of all objects of the file.
	savedFormats *kubecheck.FormatSet
}

// locateObjects checks the whole file.
func locateObjects(ctx context.Context, file *backup.File, selection Selection, reporter paging.Reporter) (selectedObjects, error) {
	layout := keyspace.Layout{Prefix: file.Manifest.KeyPrefix}
	selected := selectedObjects{namespaces: map[string]kubecheck.DeletionState{}, savedFormats: kubecheck.NewFormatSet(layout)}
	var totals paging.Totals
	unmatchedSpans := slices.Clone(selection.Spans)
	for page, err := range file.ReadPages(paging.DecodedValues) {
		if err := cmp.Or(err, context.Cause(ctx)); err != nil {
			return selected, err
		}
		for index, object := range page {
			selected.savedFormats.AddHeader(&object)
			if !selection.containsKey(layout, object.Key) {
				continue
			}
			unmatchedSpans = slices.DeleteFunc(unmatchedSpans, func(span keyspace.Span) bool { return span.ContainsKey(object.Key) })
			location := objectLocation{page: file.GetPosition(), index: index, byteCount: len(object.Key) + len(object.Value), rank: object.CreateRevision}
			_, isNamespace := parseNamespaceKey(layout, object.Key)
			if isNamespace {
				location.rank = math.MaxInt64
			}
			if name, hasNamespace := findNamespace(layout, object.Key); isNamespace {
				selected.namespaces[strings.Clone(name)] = kubecheck.GetDeletionState(&object)
			} else if _, isKnown := selected.namespaces[name]; hasNamespace && !isKnown {
				selected.namespaces[strings.Clone(name)] = kubecheck.DeletionNone
			}
			name := strings.TrimPrefix(object.Key, layout.Prefix)
			selected.hasAllocations = selected.hasAllocations || strings.HasPrefix(name, kubecheck.ServiceType) || strings.HasPrefix(name, kubecheck.IPAddressType) || slices.Contains(bitmapKeys, name)
			selected.locations = append(selected.locations, location)
		}
		totals.AddPage(page)
		reporter.ReportProgress("checking", totals)
	}
	for _, span := range unmatchedSpans {
		selected.unmatchedSelectors = append(selected.unmatchedSelectors, fmt.Sprintf("prefix %q", span.Start))
	}
	for _, name := range selection.Namespaces {
		if _, isMatched := selected.namespaces[name]; !isMatched {
			selected.unmatchedSelectors = append(selected.unmatchedSelectors, fmt.Sprintf("namespace %q", name))
		}
	}
	slices.SortFunc(selected.locations, func(a, b objectLocation) int { return cmp.Compare(a.rank, b.rank) })
	return selected, nil
}

// readLocations yields the objects at locations, in that order and in pages of about pageBytes.
func readLocations(file *backup.File, locations []objectLocation, pageBytes int) paging.Pages {
	return func(yield func([]domain.KeyValue, error) bool) {
		start, byteCount := 0, 0
		for index, location := range locations {
			byteCount += location.byteCount + paging.ObjectOverheadBytes
			if byteCount < pageBytes && index < len(locations)-1 {
				continue
			}
			page, err := collectObjects(file, locations[start:index+1])
			if !yield(page, err) || err != nil {
				return
			}
			start, byteCount = index+1, 0
		}
	}
}

// collectObjects decodes each page of the file at most once, and retains none.
func collectObjects(file *backup.File, locations []objectLocation) ([]domain.KeyValue, error) {
	indexesByPage := map[backup.Position][]int{}
	for index, location := range locations {
		indexesByPage[location.page] = append(indexesByPage[location.page], index)
	}
	objects := make([]domain.KeyValue, len(locations))
	for position, indexes := range indexesByPage {
		page, err := file.RereadPage(position, paging.StoredValues)
		if err != nil {
			return nil, err
		}
		for _, index := range indexes {
			object := page[locations[index].index]
			object.Key, object.Value = strings.Clone(object.Key), slices.Clone(object.Value)
			objects[index] = object
		}
	}
	return objects, paging.DecodeValues(objects)
}
