package catalogstate

import (
	"encoding/binary"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/storage/engine"
)

// Process describes the operating system process of a node.
type Process struct {
	ProcessID     int
	DataDirectory string
	// Command is the argument vector that restarts the node.
	Command []string
}

// Code implements codec.Coder.
func (m *Process) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.ProcessID)
	c.CodeString(&m.DataDirectory)
	codec.CodeList(c, &m.Command, func(argument *string, c *codec.Codec) { c.CodeString(argument) })
}

// IsEqual compares all fields.
func (m *Process) IsEqual(other Process) bool {
	return m.ProcessID == other.ProcessID && m.DataDirectory == other.DataDirectory && slices.Equal(m.Command, other.Command)
}

// RecordProcess stores the process that a node reported last, perhaps before it registered, so that
// later leaders know it while the node is down.
//
// The zero Process deletes the record. The records are replicated but not part of cluster.State,
// so that a restart does not cause a message to every node.
type RecordProcess struct {
	Node    domain.NodeID
	Process Process
}

// Code implements codec.Coder.
func (c *RecordProcess) Code(fields *codec.Codec) {
	codec.CodeInt(fields, &c.Node)
	c.Process.Code(fields)
}

func (c RecordProcess) apply(t *transaction) error {
	t.process = &c
	return nil
}

func (c *RecordProcess) writeRecord(batch *engine.Batch) {
	key := binary.BigEndian.AppendUint32([]byte{prefixProcess}, uint32(c.Node))
	if c.Process.IsEqual(Process{}) {
		batch.Delete(key)
	} else {
		batch.Set(key, EncodeVersioned(c))
	}
}
