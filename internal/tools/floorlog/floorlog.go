// Package floorlog records the first revisions of the restores, catalog recoveries and loads into etcd that a user has run on this machine.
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
	// ClusterIDs has the new cluster and then the sources of its data.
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

// IsSuperseded reports whether the last record that ReadFloor would use for sourceIDs is that of a cluster other than clusterID.
func IsSuperseded(clusterID uint64, sourceIDs []uint64) bool {
	contents, _ := readContents() // ReadFloor reports the error.
	records := listRelatedRecords(contents, sourceIDs)
	return len(records) > 0 && records[len(records)-1].ClusterIDs[0] != clusterID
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
	for _, record := range listRelatedRecords(contents, clusterIDs) {
		if record.FormatVersion < codec.Version5 {
			record.Floor += restartMargin
		}
		floor = max(floor, cluster.ExtrapolateRevision(record.Floor, record.Time, now))
	}
	return floor
}

// listRelatedRecords returns the records that a chain of shared IDs links to clusterIDs, in the order of contents.
func listRelatedRecords(contents []byte, clusterIDs []uint64) (records []Record) {
	links := map[uint64][]uint64{}
	for line := range bytes.Lines(contents) {
		var record Record
		if json.Unmarshal(line, &record) != nil || record.Floor > cluster.MaxRevision {
			continue
		}
		records = append(records, record)
		for _, id := range record.ClusterIDs {
			links[id] = append(links[id], record.ClusterIDs...)
		}
	}
	isRelated := map[uint64]bool{}
	for pending := slices.Clone(clusterIDs); len(pending) > 0; pending = pending[1:] {
		if id := pending[0]; id != 0 && !isRelated[id] { // The ID of an empty disk links no clusters.
			isRelated[id], pending = true, append(pending, links[id]...)
		}
	}
	return slices.DeleteFunc(records, func(record Record) bool {
		return !slices.ContainsFunc(record.ClusterIDs, func(id uint64) bool { return isRelated[id] })
	})
}
