package backup

import (
	"encoding/binary"
	"hash/crc32"
	"io"

	"github.com/klauspost/compress/zstd"

	"github.com/rovana-cloud/kshard/internal/wire"
)

// Writer streams a backup. It is not safe for concurrent use.
type Writer struct {
	output   io.Writer
	encoder  *zstd.Encoder
	checksum uint32
	// pending is the open block, and pendingBytes the size of its keys and values.
	pending      []wire.KeyValue
	pendingBytes int
	objectCount  int64
	plain, frame []byte
}

// NewWriter writes the start of a backup to output.
func NewWriter(output io.Writer, manifest Manifest) (*Writer, error) {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false))
	if err != nil {
		return nil, err
	}
	header := binary.BigEndian.AppendUint32([]byte(signature), formatVersion)
	if _, err := output.Write(header); err != nil {
		return nil, err
	}
	w := &Writer{output: output, encoder: encoder, checksum: crc32.Checksum(header, checksumTable)}
	return w, w.writeBlock(&block{kind: kindManifest, manifest: manifest})
}

// AddObject appends a live object, whose key must be above all earlier ones. Its Value is as clients
// see it and must not change before Finish. Its Deadline is the remaining TTL, or zero.
func (w *Writer) AddObject(object wire.KeyValue) error {
	const maxMetadataBytes = 7 * binary.MaxVarintLen64
	w.pending = append(w.pending, object)
	w.objectCount++
	if w.pendingBytes += len(object.Key) + len(object.Value) + maxMetadataBytes; w.pendingBytes < targetBlockBytes {
		return nil
	}
	return w.flushObjects()
}

// Finish writes the end of the backup. Without it, a Reader refuses the file.
func (w *Writer) Finish() error {
	if err := w.flushObjects(); err != nil {
		return err
	}
	return w.writeBlock(&block{kind: kindTrailer, objectCount: w.objectCount})
}

func (w *Writer) flushObjects() error {
	if len(w.pending) == 0 {
		return nil
	}
	err := w.writeBlock(&block{kind: kindObjects, objects: w.pending})
	clear(w.pending)
	w.pending, w.pendingBytes = w.pending[:0], 0
	return err
}

func (w *Writer) writeBlock(content *block) error {
	w.plain = wire.Append(w.plain[:0], content)
	return w.writeFrame(w.plain)
}

func (w *Writer) writeFrame(plain []byte) error {
	w.frame = w.encoder.EncodeAll(plain, append(w.frame[:0], 0, 0, 0, 0))
	binary.BigEndian.PutUint32(w.frame, uint32(len(w.frame)-4))
	w.checksum = crc32.Update(w.checksum, checksumTable, w.frame)
	_, err := w.output.Write(binary.BigEndian.AppendUint32(w.frame, w.checksum))
	return err
}
