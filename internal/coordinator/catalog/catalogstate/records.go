package catalogstate

import (
	"cmp"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// Record is the unit in which a cluster.State is stored and transferred: one element of one of its
// lists, or the header, which holds all other fields. An empty Value deletes the element.
type Record struct {
	// Key is the tag of a list followed by the element's sort key, or headerKey.
	Key string
	// Value is JSON.
	Value []byte
}

// Code implements codec.Coder.
func (m *Record) Code(c *codec.Codec) {
	c.CodeString(&m.Key)
	c.CodeBytes(&m.Value)
}

const headerKey = "h"

// recordList converts one sorted list of a State to and from records.
type recordList interface {
	appendChanges(records []Record, previous, next *cluster.State) []Record
	applyRecords(state, base *cluster.State, records []Record) error
	clearList(state *cluster.State)
}

var recordLists = []recordList{
	sortedList[cluster.Node, domain.NodeID]{
		tag: 'n', getList: func(s *cluster.State) *[]cluster.Node { return &s.Nodes },
		getID: func(n *cluster.Node) domain.NodeID { return n.ID },
		// A shortcut past reflection for the longest list. Only these commands change a node.
		isEqual: func(a, b *cluster.Node) bool {
			return a.RegistrationVersion == b.RegistrationVersion && a.IsDraining == b.IsDraining && a.SlowResource == b.SlowResource && a.Failures == b.Failures && a.StoppedID == b.StoppedID
		},
	},
	sortedList[cluster.Shard, domain.ShardID]{
		tag: 's', getList: func(s *cluster.State) *[]cluster.Shard { return &s.Shards },
		getID: func(s *cluster.Shard) domain.ShardID { return s.ID },
	},
	sortedList[keyspace.Route, string]{
		tag: 'r', getList: func(s *cluster.State) *[]keyspace.Route { return (*[]keyspace.Route)(&s.Routing) },
		getID:   func(r *keyspace.Route) string { return r.Start },
		isEqual: func(a, b *keyspace.Route) bool { return *a == *b },
	},
	sortedList[cluster.PlacementRule, string]{
		tag: 'u', getList: func(s *cluster.State) *[]cluster.PlacementRule { return &s.Rules },
		getID: func(r *cluster.PlacementRule) string { return r.Prefix },
	},
	sortedList[cluster.Move, domain.MoveID]{
		tag: 'm', getList: func(s *cluster.State) *[]cluster.Move { return &s.Moves },
		getID: func(m *cluster.Move) domain.MoveID { return m.ID },
	},
}

type sortedList[T any, ID cmp.Ordered] struct {
	tag     byte
	getList func(*cluster.State) *[]T
	getID   func(*T) ID
	// IsEqual compares two versions of one element. Nil means reflect.DeepEqual.
	isEqual func(a, b *T) bool
}

// EncodeJSON panics unless value has a JSON encoding.
func EncodeJSON(value any) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return data
}

func (l sortedList[T, ID]) clearList(state *cluster.State) { *l.getList(state) = nil }

func (l sortedList[T, ID]) encodeKey(element *T) string {
	return string(rune(l.tag)) + string(EncodeJSON(l.getID(element)))
}

func (l sortedList[T, ID]) appendChanges(records []Record, previous, next *cluster.State) []Record {
	before, after := *l.getList(previous), *l.getList(next)
	if len(before) == len(after) && (len(before) == 0 || &before[0] == &after[0]) {
		return records
	}
	if l.isEqual == nil {
		l.isEqual = func(a, b *T) bool { return reflect.DeepEqual(a, b) }
	}
	for len(before) > 0 || len(after) > 0 {
		if len(after) == 0 || (len(before) > 0 && l.getID(&before[0]) < l.getID(&after[0])) {
			records, before = append(records, Record{Key: l.encodeKey(&before[0])}), before[1:]
			continue
		}
		isUpdate := len(before) > 0 && l.getID(&before[0]) == l.getID(&after[0])
		if !isUpdate || !l.isEqual(&before[0], &after[0]) {
			records = append(records, Record{Key: l.encodeKey(&after[0]), Value: EncodeJSON(&after[0])})
		}
		if after = after[1:]; isUpdate {
			before = before[1:]
		}
	}
	return records
}

func (l sortedList[T, ID]) applyRecords(state, base *cluster.State, records []Record) error {
	list := l.getList(state)
	*list = *l.getList(base)
	var added []T
	replaced := map[ID]bool{}
	for _, change := range records {
		if change.Key == "" || change.Key[0] != l.tag {
			continue
		}
		var id ID
		var element T
		err := json.Unmarshal([]byte(change.Key[1:]), &id)
		if err == nil && len(change.Value) > 0 {
			err = json.Unmarshal(change.Value, &element)
			added = append(added, element)
		}
		if err != nil {
			return fmt.Errorf("decode catalog record %q: %w", change.Key, err)
		}
		replaced[id] = true
	}
	if len(replaced) == 0 {
		return nil
	}
	slices.SortFunc(added, func(a, b T) int { return cmp.Compare(l.getID(&a), l.getID(&b)) })
	merged := make([]T, 0, len(*list)+len(added))
	for index := range *list {
		id := l.getID(&(*list)[index])
		for len(added) > 0 && l.getID(&added[0]) <= id {
			merged, added = append(merged, added[0]), added[1:]
		}
		if !replaced[id] {
			merged = append(merged, (*list)[index])
		}
	}
	*list = append(merged, added...)
	return nil
}

func extractHeader(state *cluster.State) cluster.State {
	header := *state
	for _, list := range recordLists {
		list.clearList(&header)
	}
	return header
}

// DiffStates returns the records that turn previous into next, or none if only Version differs.
func DiffStates(previous, next *cluster.State) []Record {
	var records []Record
	for _, list := range recordLists {
		records = list.appendChanges(records, previous, next)
	}
	before, after := extractHeader(previous), extractHeader(next)
	if before.Version = after.Version; len(records) == 0 && reflect.DeepEqual(before, after) {
		return nil
	}
	return append(records, encodeHeader(next))
}

func encodeHeader(state *cluster.State) Record {
	return Record{Key: headerKey, Value: EncodeJSON(extractHeader(state))}
}

// ApplyRecords returns base with records applied. The keys must be distinct and include headerKey.
func ApplyRecords(base *cluster.State, records []Record) (*cluster.State, error) {
	index := slices.IndexFunc(records, func(r Record) bool { return r.Key == headerKey })
	if index < 0 {
		return nil, fmt.Errorf("%d catalog records lack the header", len(records))
	}
	state := &cluster.State{}
	if err := json.Unmarshal(records[index].Value, state); err != nil {
		return nil, fmt.Errorf("decode catalog header: %w", err)
	}
	for _, list := range recordLists {
		if err := list.applyRecords(state, base, records); err != nil {
			return nil, err
		}
	}
	return state, nil
}
