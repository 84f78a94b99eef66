// Package dataset defines the keys and values of the benchmark as a pure function of a
// small configuration, so that any process can verify any answer without stored data.
//
// Every key that a run may touch has a slot number. Within a type, slot order equals key
// order, so a key range is a slot interval.
//
// A Dataset is immutable, so any goroutine may use it.
package dataset

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"path"
	"slices"
	"sort"
	"strings"
)

// DefaultPodFraction is the share of pods in the reference load.
const DefaultPodFraction = 1.0 / 3

// MaxValueSize is the size limit of a generated value.
const MaxValueSize = 1 << 20

const (
	maxObjectCount = 1_000_000_000
	slotDigitCount = 8
	nameSuffixSize = 6
)

// Config determines a dataset. Loading and running must use equal values, except for
// ValueSize and FixedValueSize.
type Config struct {
	Prefix      string  `json:"prefix"`
	ObjectCount int     `json:"objects"`
	PodFraction float64 `json:"pod_fraction"`
	// NamespaceCount is the number of namespaces; 0 means one per 500 objects, at least 16.
	NamespaceCount int `json:"namespaces"`
	// SequentialNamespaces numbers the namespaces by falling size, which makes the busiest
	// ones adjacent in key order. Otherwise names are pseudorandom.
	SequentialNamespaces bool `json:"sequential_namespaces"`
	// ValueSize is the mean size of a value, or the exact size if FixedValueSize is set.
	ValueSize      int  `json:"value_size"`
	FixedValueSize bool `json:"fixed_value_size"`
}

// Span is a key prefix and the slot interval [Start, End) that it covers.
type Span struct {
	Type       *Type
	Namespace  string // empty for a whole type
	Prefix     string
	Start, End uint32
}

// CountSlots returns the number of slots in the span.
func (s Span) CountSlots() uint32 { return s.End - s.Start }

// GetRangeEnd returns the range_end that selects the span's prefix.
func (s Span) GetRangeEnd() []byte { return []byte(s.Prefix[:len(s.Prefix)-1] + "0") }

// Type is a resource type.
type Type struct {
	Span
	Index       int
	Name        string
	ObjectCount int
	// Groups partitions the type by namespace, in key order. A cluster-scoped type has one.
	Groups     []Span
	namePrefix string
	// One slot in every sparePeriod is left empty by the preload, for creates.
	sparePeriod uint32
}

// Dataset is an immutable key space.
type Dataset struct {
	Config    Config
	Types     []*Type
	SlotCount uint32
	// Namespaces lists the tenant namespaces by falling size.
	Namespaces []string
}

// New builds the dataset of config.
func New(config Config) (*Dataset, error) {
	switch {
	case config.ObjectCount < 1 || config.ObjectCount > maxObjectCount:
		return nil, fmt.Errorf("objects is %d, expected 1 to %d", config.ObjectCount, maxObjectCount)
	case !(config.PodFraction > 0 && config.PodFraction <= 1):
		return nil, fmt.Errorf("pod fraction is %v, expected above 0 and at most 1", config.PodFraction)
	case config.ValueSize < valueHeaderSize || config.ValueSize > MaxValueSize:
		return nil, fmt.Errorf("value size is %d, expected %d to %d", config.ValueSize, valueHeaderSize, MaxValueSize)
	case config.NamespaceCount < 0 || config.NamespaceCount > 1<<22:
		return nil, fmt.Errorf("namespace count is %d, expected 0 to %d", config.NamespaceCount, 1<<22)
	}
	d := &Dataset{Config: config}
	for rank := range cmp.Or(config.NamespaceCount, max(16, config.ObjectCount/500)) {
		d.Namespaces = append(d.Namespaces, formatNamespace(rank, config.SequentialNamespaces))
	}
	fractions := getObjectFractions(config.PodFraction)
	for index, definition := range getTypeDefinitions() {
		d.addType(definition, max(2, int(math.Round(fractions[index]*float64(config.ObjectCount)))))
	}
	getCorpus() // It takes 55 ms, which would otherwise delay the first responses of a load.
	return d, nil
}

func formatNamespace(rank int, sequential bool) string {
	if sequential {
		return fmt.Sprintf("tenant-%07d", rank)
	}
	hash := Mix(uint64(rank) + 1)
	return fmt.Sprintf("%c%011x", 'a'+rune(hash%26), hash>>20)
}

func (d *Dataset) addType(definition typeDefinition, objectCount int) {
	t := &Type{
		Index: len(d.Types), Name: definition.name, ObjectCount: objectCount, sparePeriod: 10,
		namePrefix: strings.TrimSuffix(path.Base(definition.name), "s") + "-",
	}
	if t.Name == Events {
		t.sparePeriod = 2
	}
	slotCount := uint32(objectCount) + uint32(objectCount)/(t.sparePeriod-1)
	t.Span = Span{Type: t, Prefix: strings.TrimSuffix(d.Config.Prefix, "/") + "/" + t.Name + "/",
		Start: d.SlotCount, End: d.SlotCount + slotCount}
	d.SlotCount = t.End
	d.Types = append(d.Types, t)
	if definition.clusterScoped {
		t.Groups = []Span{t.Span}
		return
	}

	// End holds each group's size until the groups are sorted.
	addGroup := func(namespace string, size uint32) {
		t.Groups = append(t.Groups, Span{Type: t, Namespace: namespace, Prefix: t.Prefix + namespace + "/", End: size})
	}
	if t.Name == Leases {
		size := slotCount * 9 / 10
		addGroup(nodeLeaseNamespace, size)
		slotCount -= size
	}
	weights := getZipfWeights(min(len(d.Namespaces), max(1, int(slotCount)/25)))
	remaining := slotCount
	for rank := len(weights) - 1; rank > 0; rank-- {
		size := max(1, uint32(weights[rank]*float64(slotCount)))
		addGroup(d.Namespaces[rank], size)
		remaining -= size
	}
	addGroup(d.Namespaces[0], remaining)
	slices.SortFunc(t.Groups, func(a, b Span) int { return strings.Compare(a.Prefix, b.Prefix) })
	start := t.Start
	for index := range t.Groups {
		group := &t.Groups[index]
		group.Start, group.End = start, start+group.End
		start = group.End
	}
}

// FindType returns the type with the given name, or nil.
func (d *Dataset) FindType(name string) *Type {
	if index := slices.IndexFunc(d.Types, func(t *Type) bool { return t.Name == name }); index >= 0 {
		return d.Types[index]
	}
	return nil
}

// HasTTL reports whether objects of the type are written with a lease.
func (t *Type) HasTTL() bool { return t.Name == Events }

// IsPreloaded reports whether the preload creates the object in slot.
func (t *Type) IsPreloaded(slot uint32) bool { return (slot-t.Start+1)%t.sparePeriod != 0 }

// FindGroup returns the group that holds slot, which must belong to the type.
func (t *Type) FindGroup(slot uint32) *Span {
	return &t.Groups[sort.Search(len(t.Groups), func(index int) bool { return t.Groups[index].End > slot })]
}

// AppendKey appends the key of slot, which must belong to the type, to buffer.
func (t *Type) AppendKey(buffer []byte, slot uint32) []byte {
	const alphabet = "bcdfghjklmnpqrstvwxz2456789"
	buffer = append(append(buffer, t.FindGroup(slot).Prefix...), t.namePrefix...)
	var digits [4]byte
	binary.BigEndian.PutUint32(digits[:], slot)
	buffer = append(hex.AppendEncode(buffer, digits[:]), '-')
	hash := Mix(uint64(slot))
	for range nameSuffixSize - 1 {
		buffer = append(buffer, alphabet[hash%uint64(len(alphabet))])
		hash >>= 8
	}
	return buffer
}

// ParseKey returns the slot of key, and whether key is a key of the type.
func (t *Type) ParseKey(key []byte) (uint32, bool) {
	offset := len(key) - nameSuffixSize - slotDigitCount
	if offset < 0 {
		return 0, false
	}
	var digits [4]byte
	if _, err := hex.Decode(digits[:], key[offset:offset+slotDigitCount]); err != nil {
		return 0, false
	}
	slot := binary.BigEndian.Uint32(digits[:])
	var storage [160]byte
	return slot, slot >= t.Start && slot < t.End && bytes.Equal(key, t.AppendKey(storage[:0], slot))
}

// Mix is a fast bijective hash of value.
func Mix(value uint64) uint64 {
	const multiplier = 0xd6e8feb86659fd93
	value = (value ^ value>>32) * multiplier
	value = (value ^ value>>32) * multiplier
	return value ^ value>>32
}
