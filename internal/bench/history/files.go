package history

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"github.com/rovana-cloud/kshard/internal/bench/dataset"
)

// PartitionCount is the number of record files. All records of a slot are in one.
const PartitionCount = 128

const (
	metadataFileName = "metadata.json"
	claimsFileName   = "ranges.bin"
	bufferSize       = 64 << 10
)

func getPartitionPath(directory string, partition int) string {
	return filepath.Join(directory, fmt.Sprintf("keys-%03d.bin", partition))
}

type outputFile struct {
	mutex sync.Mutex
	file  *os.File
	// writer retains its first error and returns it from Flush.
	writer *bufio.Writer
	_      [40]byte // keeps each mutex on its own cache line
}

// Recorder writes a history. It is safe for concurrent use until Close.
type Recorder struct {
	directory string
	// files holds the partitions, then the claims.
	files [PartitionCount + 1]outputFile
}

// NewRecorder starts a history in directory, replacing any history there.
func NewRecorder(directory string) (*Recorder, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	if err := os.Remove(filepath.Join(directory, metadataFileName)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	r := &Recorder{directory: directory}
	for index := range r.files {
		path := getPartitionPath(directory, index)
		if index == PartitionCount {
			path = filepath.Join(directory, claimsFileName)
		}
		file, err := os.Create(path)
		if err != nil {
			return nil, errors.Join(err, r.closeFiles())
		}
		r.files[index].file, r.files[index].writer = file, bufio.NewWriterSize(file, bufferSize)
	}
	return r, nil
}

// AddRecord appends record. Close reports any write error.
func (r *Recorder) AddRecord(record Record) {
	output := &r.files[dataset.Mix(uint64(record.Slot))>>32%PartitionCount]
	output.mutex.Lock()
	_, _ = output.writer.Write(record.appendTo(output.writer.AvailableBuffer()))
	output.mutex.Unlock()
}

// AddClaim appends claim. Close reports any write error.
func (r *Recorder) AddClaim(claim Claim) {
	output := &r.files[PartitionCount]
	output.mutex.Lock()
	_ = binary.Write(output.writer, binary.LittleEndian, &claim)
	output.mutex.Unlock()
}

func (r *Recorder) closeFiles() (err error) {
	for index := range r.files {
		output := &r.files[index]
		output.mutex.Lock()
		if output.file != nil {
			err = errors.Join(err, output.writer.Flush(), output.file.Close())
		}
		output.mutex.Unlock()
	}
	return err
}

// Close flushes the records and writes metadata, which marks the history as complete.
func (r *Recorder) Close(metadata Metadata) error {
	if err := r.closeFiles(); err != nil {
		return fmt.Errorf("write history: %w", err)
	}
	metadata.FormatVersion = FormatVersion
	data, err := json.MarshalIndent(metadata, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(r.directory, metadataFileName), data, 0o644)
}

// ReadMetadata reads the metadata of the history in directory.
func ReadMetadata(directory string) (metadata Metadata, err error) {
	data, err := os.ReadFile(filepath.Join(directory, metadataFileName))
	if err != nil {
		return metadata, fmt.Errorf("%s is not a complete history: %w", directory, err)
	}
	if err := json.Unmarshal(data, &metadata); err != nil {
		return metadata, fmt.Errorf("decode the metadata of %s: %w", directory, err)
	}
	return metadata, nil
}

// ScanRecords passes each record of a partition to visit, which must not retain it.
func ScanRecords(directory string, partition int, visit func(*Record) error) error {
	var record Record
	return scanFile(getPartitionPath(directory, partition), recordSize, func(data []byte) error {
		record.decode(data)
		return visit(&record)
	})
}

// ReadClaims returns every claim of the history in directory.
func ReadClaims(directory string) (claims []Claim, err error) {
	var claim Claim
	err = scanFile(filepath.Join(directory, claimsFileName), binary.Size(claim), func(data []byte) error {
		_, err := binary.Decode(data, binary.LittleEndian, &claim)
		claims = append(claims, claim)
		return err
	})
	return claims, err
}

func scanFile(path string, entrySize int, visit func([]byte) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	buffer := make([]byte, 1024*entrySize)
	for {
		size, err := io.ReadFull(file, buffer)
		if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
			return err
		}
		if size%entrySize != 0 {
			return fmt.Errorf("%s ends within an entry of %d bytes", path, entrySize)
		}
		for offset := 0; offset < size; offset += entrySize {
			if err := visit(buffer[offset : offset+entrySize]); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
		}
		if size < len(buffer) {
			return nil
		}
	}
}
