package kubecheck

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/kubeobject"
	"github.com/rovana-cloud/kshard/internal/gateway/ingest"
	"github.com/rovana-cloud/kshard/internal/tools/backup"
	"github.com/rovana-cloud/kshard/internal/tools/checklist"
	"github.com/rovana-cloud/kshard/internal/tools/clusterclient"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

// A command cannot read the API servers' configuration, so the live objects are its evidence of what they can read.
// An operator retires an encryption key, a provider or a version only after rewriting every object that uses it. A format
// that a live object has is therefore readable, and one that only the backup has may not be.

const (
	// definitionType follows key_prefix in the keys of CustomResourceDefinitions, whose names are PLURAL.GROUP.
	definitionType = "/apiextensions.k8s.io/customresourcedefinitions/"
	// systemNamespaceSuffix belongs to an object that every API server creates, and that nobody can delete.
	systemNamespaceSuffix = NamespaceType + "kube-system"
)

// storedFormat is what decides whether an API server can read an object.
type storedFormat struct {
	// typePrefix is empty for all keys outside key_prefix.
	typePrefix string
	encoding   kubeobject.Encoding
	// apiVersion is empty for an opaque value.
	apiVersion string
}

// FormatSet summarizes some objects. It is not safe for concurrent use.
type FormatSet struct {
	layout keyspace.Layout
	// exampleKeys has the lowest key of each format.
	exampleKeys map[storedFormat]string
	encodings   map[kubeobject.Encoding]bool
	// storedVersions maps the typePrefix that each CustomResourceDefinition defines to its versions, or to nil if it is opaque.
	storedVersions map[string][]string
	// IsKubernetes is false if nothing suggests that an API server has written any of the objects. The postconditions
	// that concern Kubernetes do not apply to such a backup.
	IsKubernetes bool
}

// NewFormatSet returns an empty set.
func NewFormatSet(layout keyspace.Layout) *FormatSet {
	return &FormatSet{layout: layout, exampleKeys: map[storedFormat]string{}, encodings: map[kubeobject.Encoding]bool{}, storedVersions: map[string][]string{}}
}

// AddHeader is AddObject without exampleKeys. It parses only definitions, so it is cheap enough for a whole backup.
func (s *FormatSet) AddHeader(object *domain.KeyValue) {
	s.IsKubernetes = s.IsKubernetes || kubeobject.HasKubernetesHeader(object.Value) || strings.HasSuffix(object.Key, systemNamespaceSuffix)
	if object.Key != keyspace.CompactionKey {
		s.encodings[kubeobject.DetectEncoding(object.Value)] = true
	}
	if name, isDefinition := strings.CutPrefix(strings.TrimPrefix(object.Key, s.layout.Prefix), definitionType); isDefinition {
		plural, group, _ := strings.Cut(name, ".")
		s.storedVersions[s.layout.Prefix+"/"+group+"/"+plural+"/"], _ = ParseField(object.Value, (*kubeobject.Object).ParseStoredVersions)
	}
}

// AddObject adds the format of object.
func (s *FormatSet) AddObject(object *domain.KeyValue) {
	if object.Key == keyspace.CompactionKey {
		return
	}
	s.AddHeader(object)
	key := strings.Clone(object.Key)
	format := storedFormat{typePrefix: s.layout.ParseScope(key).Type, encoding: kubeobject.DetectEncoding(object.Value)}
	if parsed, err := kubeobject.Parse(object.Value); err == nil {
		format.apiVersion = parsed.APIVersion
	} else if format.encoding == kubeobject.EncodingPlain {
		format.encoding = kubeobject.EncodingUnknown
	}
	if example, exists := s.exampleKeys[format]; !exists || key < example {
		s.exampleKeys[format] = key
	}
}

func (s *FormatSet) hasFormat(isMatch func(storedFormat) bool) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(s.exampleKeys)), isMatch)
}

// readabilityCheck compares the objects that a command will write with the whole backup and with the cluster.
type readabilityCheck struct {
	written, saved, live *FormatSet
	// unreadSpans are those of the shards that did not answer.
	unreadSpans []keyspace.Span
	// isOtherCluster is true if equal key names do not imply equal keys.
	isOtherCluster bool
	checklist      *checklist.Checklist
}

// CheckReadability records each format of written that the API servers may be unable to read. It does not read lostSpans.
func CheckReadability(ctx context.Context, c *clusterclient.Cluster, file *backup.File, written, saved *FormatSet, lostSpans []keyspace.Span) error {
	if !saved.IsKubernetes || len(written.exampleKeys) == 0 {
		return nil
	}
	described, err := c.Describe(ctx)
	if err != nil {
		return err
	}
	r := &readabilityCheck{written: written, saved: saved, live: NewFormatSet(written.layout), isOtherCluster: !c.IsSourceOf(file), checklist: c.Checklist}
	for _, shard := range described.State.Shards {
		spans := keyspace.SubtractSpans(described.State.ListShardSpans(shard.ID), lostSpans)
		if err := r.readLiveFormats(ctx, c, spans, described.Revision); errors.Is(err, clusterclient.ErrSpanUnreachable) {
			r.unreadSpans = append(r.unreadSpans, spans...)
		} else if err != nil {
			return fmt.Errorf("read the formats of the live objects in %v: %w", spans, err)
		}
	}
	r.compareFormats()
	return nil
}

// readLiveFormats reads at least one page of each type in spans, and skips the rest of a type that cannot change the result.
func (r *readabilityCheck) readLiveFormats(ctx context.Context, c *clusterclient.Cluster, spans []keyspace.Span, revision domain.Revision) error {
	for len(spans) > 0 {
		pageContext, cancel := c.WithShardTimeout(ctx)
		reply, err := c.CallGateway(pageContext, ingest.Request{Operation: ingest.ReadPage, ID: c.State.ClusterID, Revision: revision, Span: spans[0]})
		cancel()
		for page, err := range paging.DecodePages(func(yield func([]domain.KeyValue, error) bool) { yield(reply.KeyValues, err) }) {
			if err != nil {
				return err
			}
			for index := range page {
				r.live.AddObject(&page[index])
			}
		}
		finished := []keyspace.Span{spans[0]}
		if reply.NextKey != "" {
			finished[0].End = reply.NextKey
			if typePrefix := r.live.layout.ParseScope(reply.NextKey).Type; typePrefix != "" && !r.needsMoreObjects(typePrefix) {
				finished = append(finished, keyspace.NewPrefixSpan(typePrefix))
			}
		}
		spans = keyspace.SubtractSpans(spans, finished)
	}
	return nil
}

func (r *readabilityCheck) hasLiveObject(typePrefix string) bool {
	return r.live.hasFormat(func(live storedFormat) bool { return live.typePrefix == typePrefix })
}

func (r *readabilityCheck) needsMoreObjects(typePrefix string) bool {
	_, isRedefined := r.written.storedVersions[typePrefix]
	return isRedefined || typePrefix == r.live.layout.Prefix+definitionType || !r.hasLiveObject(typePrefix) ||
		r.written.hasFormat(func(format storedFormat) bool {
			return format.typePrefix == typePrefix && r.live.exampleKeys[format] == ""
		})
}

func (r *readabilityCheck) compareFormats() {
	addReason := func(key, reason string) {
		if reason != "" {
			r.checklist.AddUnverified(checklist.Readability, "objects such as %q %s", key, reason)
		}
	}
	for format, key := range r.written.exampleKeys {
		addReason(key, r.checkEncoding(format))
		_, wasDefined := r.saved.storedVersions[format.typePrefix]
		if _, isDefined := r.live.storedVersions[format.typePrefix]; isDefined || wasDefined {
			addReason(key, r.checkCustomVersion(format, r.saved))
		} else {
			addReason(key, r.checkBuiltInVersion(format))
		}
	}
	// An earlier definition may lack the version of the live objects.
	for format, key := range r.live.exampleKeys {
		if _, isRedefined := r.written.storedVersions[format.typePrefix]; isRedefined {
			addReason(key, r.checkCustomVersion(format, r.live))
		}
	}
}

// checkEncoding returns why objects of format may be unreadable, or the empty string. So do the following methods.
func (r *readabilityCheck) checkEncoding(format storedFormat) string {
	switch {
	case r.isOtherCluster && format.encoding.MayBeEncrypted():
		return fmt.Sprintf("are %s, and come from another cluster", format.encoding)
	case r.live.hasFormat(func(live storedFormat) bool {
		return live.typePrefix == format.typePrefix && live.encoding == format.encoding
	}):
		return ""
	case format.encoding == kubeobject.EncodingPlain:
		return r.checkIdentityProvider(format.typePrefix)
	case r.hasLiveObject(format.typePrefix) || !r.live.encodings[format.encoding]:
		return fmt.Sprintf("are %s, unlike any live object of their type", format.encoding)
	}
	return ""
}

// checkIdentityProvider looks for signs that the API servers now accept only encrypted objects of a type.
func (r *readabilityCheck) checkIdentityProvider(typePrefix string) string {
	switch {
	case r.live.hasFormat(func(live storedFormat) bool { return live.typePrefix == typePrefix && !live.encoding.MayBeEncrypted() }):
		return ""
	case r.hasLiveObject(typePrefix):
		return "are unencrypted, unlike any live object of their type"
	case len(r.unreadSpans) > 0:
		return fmt.Sprintf("have no live object of their type for comparison, and %v is unreachable", r.unreadSpans)
	}
	for _, encoding := range slices.Sorted(maps.Keys(r.live.encodings)) {
		if encoding.MayBeEncrypted() && !r.saved.encodings[encoding] {
			return fmt.Sprintf("are unencrypted and have no live object of their type, but the encryption has changed: live objects are %s", encoding)
		}
	}
	return ""
}

// checkCustomVersion uses the definition that the cluster will have. An opaque object has a stored version of the definition in origin.
func (r *readabilityCheck) checkCustomVersion(format storedFormat, origin *FormatSet) string {
	storedVersions, isRedefined := r.written.storedVersions[format.typePrefix]
	if !isRedefined {
		storedVersions = r.live.storedVersions[format.typePrefix]
	}
	versions := origin.storedVersions[format.typePrefix]
	if format.apiVersion != "" {
		versions = []string{path.Base(format.apiVersion)}
	}
	if len(storedVersions) == 0 || len(versions) == 0 {
		return "have a CustomResourceDefinition that is absent or that the command cannot read"
	}
	for _, version := range versions {
		if !slices.Contains(storedVersions, version) {
			return fmt.Sprintf("need version %q, but their CustomResourceDefinition would have the storedVersions %q", version, storedVersions)
		}
	}
	return ""
}

// checkBuiltInVersion relies on Kubernetes to keep decoding its stable versions, and the beta version in which it stores definitions.
func (r *readabilityCheck) checkBuiltInVersion(format storedFormat) string {
	version := path.Base(format.apiVersion)
	isPrerelease := strings.Contains(version, "alpha") || strings.Contains(version, "beta")
	if !isPrerelease || format.typePrefix == r.live.layout.Prefix+definitionType || r.live.hasFormat(func(live storedFormat) bool { return live.apiVersion == format.apiVersion }) {
		return ""
	}
	return fmt.Sprintf("have the apiVersion %q, unlike any live object", format.apiVersion)
}
