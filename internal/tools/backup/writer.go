package backup

import (
	"encoding/binary"
	"hash/crc32"
	"io"

	"github.com/klauspost/compress/zstd"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// maxCompressionCount bounds the blocks that are compressed in parallel.
const maxCompressionCount = 8

// Writer streams a backup. It is not safe for concurrent use.
type Writer struct {
	output   io.Writer
	encoder  *zstd.Encoder
	checksum uint32
	// pending is the open block, and pendingBytes the size of its keys and values.
	pending      []domain.KeyValue
	pendingBytes int
	objectCount  int64
	// frames holds the blocks that other goroutines are compressing, in file order.
	frames []chan []byte
}

// NewWriter writes the start of a backup to output.
func NewWriter(output io.Writer, manifest Manifest) (*Writer, error) {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(maxCompressionCount), zstd.WithEncoderCRC(false))
	if err != nil {
		return nil, err
	}
	header := binary.BigEndian.AppendUint32([]byte(signature), formatVersion)
	if _, err := output.Write(header); err != nil {
		return nil, err
	}
	w := &Writer{output: output, encoder: encoder, checksum: crc32.Checksum(header, checksumTable)}
	w.startBlock(&block{kind: kindManifest, manifest: manifest})
	return w, w.writeFrames(0)
}

// AddObject appends a live object, whose key must be above all earlier ones. Its Value is as clients
// see it and must not change before Finish. Its Deadline is the remaining TTL, or zero.
func (w *Writer) AddObject(object domain.KeyValue) error {
	const maxMetadataBytes = 7 * binary.MaxVarintLen64
	w.pending = append(w.pending, object)
	w.objectCount++
	if w.pendingBytes += len(object.Key) + len(object.Value) + maxMetadataBytes; w.pendingBytes < targetBlockBytes {
		return nil
	}
	w.flushObjects()
	return w.writeFrames(maxCompressionCount)
}

// Finish writes the end of the backup. Without it, a Reader refuses the file.
func (w *Writer) Finish() error {
	w.flushObjects()
	w.startBlock(&block{kind: kindTrailer, objectCount: w.objectCount})
	return w.writeFrames(0)
}

func (w *Writer) flushObjects() {
	if len(w.pending) > 0 {
		w.startBlock(&block{kind: kindObjects, objects: w.pending})
		w.pending, w.pendingBytes = make([]domain.KeyValue, 0, len(w.pending)), 0
	}
}

func (w *Writer) startBlock(content *block) {
	frame, capacity := make(chan []byte, 1), w.pendingBytes
	w.frames = append(w.frames, frame)
	go func() { frame <- w.compressFrame(codec.Append(make([]byte, 0, capacity), content)) }()
}

// compressFrame returns the length and the frame of a block. It is safe for concurrent use.
func (w *Writer) compressFrame(plain []byte) []byte {
	frame := w.encoder.EncodeAll(plain, make([]byte, 4, 4+len(plain)/2))
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-4))
	return frame
}

// writeFrames writes the oldest frames until remainingCount are left.
func (w *Writer) writeFrames(remainingCount int) (err error) {
	for err == nil && len(w.frames) > remainingCount {
		err, w.frames = w.writeFrame(<-w.frames[0]), w.frames[1:]
	}
	return err
}

func (w *Writer) writeFrame(frame []byte) error {
	w.checksum = crc32.Update(w.checksum, checksumTable, frame)
	_, err := w.output.Write(binary.BigEndian.AppendUint32(frame, w.checksum))
	return err
}
