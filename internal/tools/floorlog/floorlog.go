// Package floorlog records the first revisions of the restores and catalog recoveries that a user has run on this machine.
// Old data has no trace of later ones, and the clock orders them only while they are days apart.
package floorlog

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
)

// restartMargin covers 256 restarts of coordinators before format version 5, each of which outruns the clock.
const restartMargin = 256 * cluster.CeilingStep

// Record describes one restore or plan. The file has one in each line, as JSON.
type Record struct {
	// ClusterIDs has the new cluster and the sources of its data.
	ClusterIDs    []uint64        `json:"cluster_ids"`
	Floor         domain.Revision `json:"floor"`
	Time          time.Time       `json:"time"`
	FormatVersion codec.Version   `json:"format_version"`
}

func getPath() (path string, err error) {
	directory := os.Getenv("XDG_STATE_HOME")
	if !filepath.IsAbs(directory) {
		directory, err = os.UserHomeDir()
		directory = filepath.Join(directory, ".local", "state")
	}
	return filepath.Join(directory, "kshard", "revision-floors"), err
}

// AppendRecord durably adds record to the file. Several processes may do so at once.
func AppendRecord(record Record) error {
	if err := writeRecord(record); err != nil {
		return fmt.Errorf("revision %d is not recorded on this machine, so a later restore or recovery of older data may need --min-revision: %w", record.Floor, err)
	}
	return nil
}

func writeRecord(record Record) error {
	path, err := getPath()
	if err == nil {
		err = os.MkdirAll(filepath.Dir(path), 0o700)
	}
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	line, err := json.Marshal(record)
	if err == nil {
		_, err = fmt.Fprintf(file, "\n%s", line) // The previous line may be torn.
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// ReadFloor returns a revision above those of every recorded cluster that shares data with one of clusterIDs, or zero.
func ReadFloor(clusterIDs []uint64, now time.Time) (domain.Revision, error) {
	contents, err := readContents()
	return computeFloor(contents, clusterIDs, now), err
}

// IsSuperseded reports whether the last record with one of sourceIDs is that of a cluster other than clusterID.
func IsSuperseded(clusterID uint64, sourceIDs []uint64) (isSuperseded bool) {
	contents, _ := readContents() // ReadFloor reports the error.
	for line := range bytes.Lines(contents) {
		var record Record
		if json.Unmarshal(line, &record) == nil && slices.ContainsFunc(record.ClusterIDs, func(id uint64) bool { return slices.Contains(sourceIDs, id) }) {
			isSuperseded = !slices.Contains(record.ClusterIDs, clusterID)
		}
	}
	return isSuperseded
}

func readContents() (contents []byte, err error) {
	path, err := getPath()
	if err == nil {
		contents, err = os.ReadFile(path)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("earlier restores and recoveries are unknown; pass --min-revision if there were any since this data was written: %w", err)
	}
	return contents, nil
}

func computeFloor(contents []byte, clusterIDs []uint64, now time.Time) (floor domain.Revision) {
	records := map[uint64][]Record{}
	for line := range bytes.Lines(contents) {
		var record Record
		if json.Unmarshal(line, &record) != nil || record.Floor > cluster.MaxRevision {
			continue
		}
		for _, id := range record.ClusterIDs {
			records[id] = append(records[id], record)
		}
	}
	delete(records, 0) // The ID of an empty disk links no clusters.
	for pending := slices.Clone(clusterIDs); len(pending) > 0; pending = pending[1:] {
		for _, record := range records[pending[0]] {
			if record.FormatVersion < codec.Version5 {
				record.Floor += restartMargin
			}
			floor, pending = max(floor, cluster.ExtrapolateRevision(record.Floor, record.Time, now)), append(pending, record.ClusterIDs...)
		}
		delete(records, pending[0])
	}
	return floor
}
