package backup

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

// Writer streams a backup. It decodes and checks each block before it writes it, so it succeeds only if a restore
// accepts the file. It is not safe for concurrent use.
type Writer struct {
	output   io.Writer
	checksum uint32
	checker  objectChecker
	// pending is the open block, and pendingBytes the size of its keys and values.
	pending      []domain.KeyValue
	pendingBytes int
	buffer       []byte
}

// NewWriter writes the start of a backup to output.
func NewWriter(output io.Writer, manifest Manifest) (*Writer, error) {
	header := binary.BigEndian.AppendUint32([]byte(signature), formatVersion)
	if _, err := output.Write(header); err != nil {
		return nil, err
	}
	w := &Writer{output: output, checksum: crc32.Checksum(header, checksumTable), checker: objectChecker{revision: manifest.Revision}}
	if err := manifest.checkRevisions(); err != nil {
		return nil, err
	}
	return w, w.writeBlock(&block{kind: kindManifest, manifest: manifest})
}

// AddObject appends a live object, whose key must be above all earlier ones. Its Value is in the stored
// form and must not change before Finish. Its Deadline is the remaining TTL, or zero.
func (w *Writer) AddObject(object domain.KeyValue) error {
	const maxMetadataBytes = 7 * binary.MaxVarintLen64
	w.pending = append(w.pending, object)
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
	return w.writeBlock(&block{kind: kindTrailer, objectCount: w.checker.objectCount})
}

func (w *Writer) flushObjects() error {
	if len(w.pending) == 0 {
		return nil
	}
	if err := paging.AddChecksums(w.pending); err != nil {
		return err
	}
	content := &block{kind: kindObjects, objects: w.pending}
	w.pending, w.pendingBytes = w.pending[:0], 0
	return w.writeBlock(content)
}

func (w *Writer) writeBlock(content *block) error {
	w.buffer = codec.Append(append(w.buffer[:0], make([]byte, lengthBytes)...), content)
	written, err := decodeFrame(w.buffer[lengthBytes:], formatVersion, paging.StoredValues)
	if err == nil {
		err = w.checker.checkObjects(written.objects)
	}
	if err != nil {
		return fmt.Errorf("verify the written backup: %w", err)
	}
	return w.writeBuffer()
}

// writeBuffer writes the frame that follows the first lengthBytes of w.buffer.
func (w *Writer) writeBuffer() error {
	binary.BigEndian.PutUint32(w.buffer, uint32(len(w.buffer)-lengthBytes))
	w.checksum = crc32.Update(w.checksum, checksumTable, w.buffer)
	w.buffer = binary.BigEndian.AppendUint32(w.buffer, w.checksum)
	_, err := w.output.Write(w.buffer)
	return err
}

// WritePages writes a complete backup of source, which has stored values, to output.
func WritePages(output io.Writer, manifest Manifest, source paging.Pages) error {
	writer, err := NewWriter(output, manifest)
	if err != nil {
		return err
	}
	for page, err := range source {
		for index := 0; err == nil && index < len(page); index++ {
			err = writer.AddObject(page[index])
		}
		if err != nil {
			return err
		}
	}
	return writer.Finish()
}
