package catalog

import (
	"bytes"
	"cmp"
	"fmt"
	"strconv"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/coordinator/catalog/catalogstate"
)

// The keys of the node-level records.
const (
	membershipKey = "catalog/cluster-id"
	foundingKey   = "catalog/founding"
	// replacingClusterKey holds, in decimal, the ID of a recovered cluster that the node has met. The node then starts only
	// after another recovery: a majority of such nodes would serve revisions below those that clients have seen.
	replacingClusterKey = "catalog/replacing-cluster-id"
)

// membershipRecord ties a disk to its cluster.
type membershipRecord struct {
	ClusterID uint64
	// FormatVersion is zero or a version above codec.Version2 that is active. It is durable no later than
	// any data in that version, so a program that cannot read such data refuses the disk when it starts.
	FormatVersion codec.Version
}

// Code implements codec.Coder.
func (m *membershipRecord) Code(c *codec.Codec) {
	codec.CodeInt(c, &m.ClusterID)
	codec.CodeInt(c, new(uint64)) // reserved
	if c.RequireVersion(max(m.FormatVersion, codec.Version3), m.FormatVersion != 0) {
		codec.CodeInt(c, &m.FormatVersion)
	}
}

func (c *Client) loadMembership() error {
	var joined membershipRecord
	if data := c.options.Host.GetValue(membershipKey); data != nil {
		if err := catalogstate.DecodeVersioned(data, &joined); err != nil {
			return fmt.Errorf("read the cluster ID: %w", err)
		}
	}
	if replacingID, err := ReadReplacingClusterID(c.options.Host); err != nil || replacingID != 0 {
		return cmp.Or(err, newReplacedError(joined.ClusterID, replacingID))
	}
	c.clusterID = joined.ClusterID
	c.loop.JoinCluster(joined.ClusterID)
	c.loop.RaiseActiveVersion(joined.FormatVersion)
	if data := c.options.Host.GetValue(foundingKey); data != nil {
		c.bootstrapper.founding = &catalogstate.BootstrapCluster{}
		if err := catalogstate.DecodeVersioned(data, c.bootstrapper.founding); err != nil {
			return fmt.Errorf("read the founding record: %w", err)
		}
		c.loop.JoinCluster(c.bootstrapper.founding.ClusterID)
		c.loop.RaiseActiveVersion(c.bootstrapper.founding.FormatVersion)
	}
	return nil
}

// ReadReplacingClusterID returns the ID of a recovered cluster that has halted the node of disk, or zero.
func ReadReplacingClusterID(disk interface{ GetValue(key string) []byte }) (uint64, error) {
	if data := disk.GetValue(replacingClusterKey); len(data) > 0 {
		return strconv.ParseUint(string(data), 10, 64)
	}
	return 0, nil
}

func (c *Client) saveMembership() {
	host, version := c.options.Host, c.loop.GetConfirmedVersion()
	if host == nil || (c.clusterID == 0 && version == 0) {
		return
	}
	data := catalogstate.EncodeVersioned(&membershipRecord{ClusterID: c.clusterID, FormatVersion: version})
	if !bytes.Equal(data, host.GetValue(membershipKey)) {
		host.SetValue(membershipKey, data, func() {})
	}
}
