package cluster

import (
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// AlarmKind classifies an Alarm. It is the value of a metric's label.
type AlarmKind string

// The kinds of alarm.
const (
	// AlarmDamaged reports a replica with unreadable data. It is rebuilt from another replica.
	AlarmDamaged AlarmKind = "damaged"
	// AlarmAlteredValue reports a value that fails its own checksum. It is fetched from another replica.
	AlarmAlteredValue AlarmKind = "altered_value"
	// AlarmDiverged reports a replica whose state differs from that of a majority. It is rebuilt.
	AlarmDiverged AlarmKind = "diverged"
	// AlarmNoMajority reports that the states of a group's replicas differ, and that no majority is
	// known to agree. Nothing is rebuilt.
	AlarmNoMajority AlarmKind = "no_majority"
	// AlarmUnknownEntries reports a replica with committed entries that its leader lacks. It keeps its files.
	AlarmUnknownEntries AlarmKind = "unknown_entries"
	// AlarmNoSpace reports a replica that needs a snapshot which does not fit on its disk.
	AlarmNoSpace AlarmKind = "no_space"
	// AlarmDamagedLog reports damage in the log that a node's replicas share. It has no shard.
	AlarmDamagedLog AlarmKind = "damaged_log"
)

// ReplicaAlarmKinds are the kinds that concern one replica.
var ReplicaAlarmKinds = []AlarmKind{AlarmDamaged, AlarmAlteredValue, AlarmDiverged, AlarmNoMajority, AlarmUnknownEntries, AlarmNoSpace}

// Alarm is a defect that a node has found in its stored data.
type Alarm struct {
	Shard       domain.ShardID `json:"shard"`
	Kind        AlarmKind      `json:"kind"`
	Description string         `json:"description"`
	// IsResolved marks an alarm that is only kept to show that the hardware may be faulty.
	IsResolved bool `json:"is_resolved"`
}

// Code implements codec.Coder.
func (m *Alarm) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version3, true)
	codec.CodeInt(c, &m.Shard)
	c.CodeString((*string)(&m.Kind))
	c.CodeString(&m.Description)
	c.CodeBool(&m.IsResolved)
}
