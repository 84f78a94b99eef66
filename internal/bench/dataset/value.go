package dataset

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
)

// A value is a header (slot, write ID, send time, hash of these and the size) followed by
// a slice of a fixed corpus, whose offset the hash selects.
const (
	valueHeaderSize = 24
	corpusOffsets   = 8 << 20
	sizeSigma       = 0.8
)

// Stamp identifies the write that produced a value.
type Stamp struct {
	Slot, WriteID uint32
	// SendTime is the intended send time on the writing process's monotonic clock.
	SendTime int64
}

func (s Stamp) computeHash(size int) uint64 {
	return Mix(Mix(Mix(uint64(s.Slot)<<32|uint64(s.WriteID))+uint64(s.SendTime)) + uint64(size))
}

// GetValueSize returns the size of the values of slot. Sizes are log-normal over slots.
func (d *Dataset) GetValueSize(slot uint32) int {
	if d.Config.FixedValueSize {
		return d.Config.ValueSize
	}
	uniform := (float64(Mix(^uint64(slot))>>12) + 0.5) / (1 << 52)
	normal := math.Sqrt2 * math.Erfinv(2*uniform-1)
	size := float64(d.Config.ValueSize) * math.Exp(sizeSigma*normal-sizeSigma*sizeSigma/2)
	return int(min(max(size, valueHeaderSize), MaxValueSize))
}

// AppendValue appends the value that stamp identifies to buffer.
func (d *Dataset) AppendValue(buffer []byte, stamp Stamp) []byte {
	size := d.GetValueSize(stamp.Slot)
	hash := stamp.computeHash(size)
	buffer = binary.LittleEndian.AppendUint32(buffer, stamp.Slot)
	buffer = binary.LittleEndian.AppendUint32(buffer, stamp.WriteID)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(stamp.SendTime))
	buffer = binary.LittleEndian.AppendUint64(buffer, hash)
	return append(buffer, getValueBody(hash, size)...)
}

// ParseValue returns the stamp of value, and whether every byte of value matches it.
func ParseValue(value []byte) (Stamp, bool) {
	if len(value) < valueHeaderSize || len(value) > MaxValueSize {
		return Stamp{}, false
	}
	stamp := Stamp{
		Slot:     binary.LittleEndian.Uint32(value),
		WriteID:  binary.LittleEndian.Uint32(value[4:]),
		SendTime: int64(binary.LittleEndian.Uint64(value[8:])),
	}
	hash := stamp.computeHash(len(value))
	return stamp, hash == binary.LittleEndian.Uint64(value[16:]) &&
		bytes.Equal(value[valueHeaderSize:], getValueBody(hash, len(value)))
}

func getValueBody(hash uint64, size int) []byte {
	return getCorpus()[hash%corpusOffsets:][:size-valueHeaderSize]
}

// getCorpus returns JSON text that mixes repeated field names with random identifiers.
var getCorpus = sync.OnceValue(func() []byte {
	random := rand.New(rand.NewPCG(1, 1))
	conditions := []string{"Ready", "Initialized", "ContainersReady", "PodScheduled"}
	corpus := make([]byte, 0, corpusOffsets+MaxValueSize+1024)
	for len(corpus) < corpusOffsets+MaxValueSize {
		corpus = fmt.Appendf(corpus, `{"name":"worker-%04x","uid":"%016x%016x","containerID":"%016x%016x","image":"registry.example.com/app:v%d",`+
			`"resources":{"limits":{"cpu":"%dm"},"requests":{"cpu":"100m"}},"conditions":[`,
			random.IntN(1<<16), random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64(),
			random.IntN(90), 100*random.IntN(40))
		for range 1 + random.IntN(2) {
			corpus = fmt.Appendf(corpus, `{"type":%q,"status":"True","lastTransitionTime":"2026-03-%02dT%02d:%02d:%02dZ"},`,
				conditions[random.IntN(len(conditions))], 1+random.IntN(28), random.IntN(24), random.IntN(60), random.IntN(60))
		}
		corpus = append(corpus, `{}]},`...)
	}
	return corpus
})
