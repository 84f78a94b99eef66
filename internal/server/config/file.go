// Package config reads and writes the cluster file, the one YAML document that all nodes of a
// cluster start from.
// It has no state. Any goroutine may read a File that none modifies.
package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller"
)

// FormatVersion is the version of the cluster file's format.
const FormatVersion = 1

// File is a cluster file.
type File struct {
	Version int `yaml:"version"`
	// Name distinguishes the cluster from others. Nodes refuse peers with another name.
	Name string `yaml:"name"`
	// ShardCount and ReplicaCount apply when the cluster is created.
	ShardCount   int      `yaml:"shards"`
	ReplicaCount int      `yaml:"replicas"`
	Settings     Settings `yaml:"settings"`
	// Zones, unless empty, lists the valid values of Node.Zone.
	Zones []string `yaml:"zones,flow,omitempty"`
	Nodes []Node   `yaml:"nodes"`
}

// Settings are the options that all nodes share.
type Settings struct {
	// The settings of this group apply when the cluster is created.
	KeyPrefix         string        `yaml:"key_prefix"`
	MinRetention      time.Duration `yaml:"min_retention"`
	MaxHistoryAge     time.Duration `yaml:"max_history_age"`
	IsBalancerEnabled bool          `yaml:"balancer"`

	// A gateway reads the settings of this group whenever it starts.
	ProgressNotifyInterval time.Duration `yaml:"progress_notify_interval"`
	BookmarkPrefixes       []string      `yaml:"bookmark_prefixes,omitempty"`
	BookmarkInterval       time.Duration `yaml:"bookmark_interval"`

	// A coordinator reads the settings of this group whenever it starts.
	DeadNodeTimeout    time.Duration `yaml:"dead_node_timeout"`
	MoveBytesPerSecond int64         `yaml:"move_bytes_per_second"`
}

// Node is one process. Its addresses are the ones that others connect to, as HOST:PORT.
type Node struct {
	ID             domain.NodeID  `yaml:"id"`
	Roles          []cluster.Role `yaml:"roles,flow"`
	Zone           string         `yaml:"zone,omitempty"`
	PeerAddress    string         `yaml:"peer_address"`
	ClientAddress  string         `yaml:"client_address,omitempty"`
	MetricsAddress string         `yaml:"metrics_address,omitempty"`
}

// HasRole reports whether the node performs role.
func (n Node) HasRole(role cluster.Role) bool { return slices.Contains(n.Roles, role) }

// ListAddresses returns the node's addresses that are set.
func (n Node) ListAddresses() []string {
	return slices.DeleteFunc([]string{n.PeerAddress, n.ClientAddress, n.MetricsAddress}, func(address string) bool { return address == "" })
}

// GetRecord returns the node as the catalog registers it.
func (n Node) GetRecord() cluster.Node {
	return cluster.Node{ID: n.ID, Roles: n.Roles, Zone: n.Zone, PeerAddress: n.PeerAddress, ClientAddress: n.ClientAddress}
}

// NewDefaultFile returns a file with the default of every optional field.
func NewDefaultFile() *File {
	defaults := cluster.NewDefaultSettings()
	return &File{
		Version: FormatVersion, ShardCount: 4, ReplicaCount: defaults.ReplicaCount,
		Settings: Settings{
			KeyPrefix: "/registry", MinRetention: defaults.MinRetention, MaxHistoryAge: defaults.MaxHistoryAge,
			IsBalancerEnabled:      defaults.IsBalancerEnabled,
			ProgressNotifyInterval: 5 * time.Second, BookmarkInterval: time.Minute,
			DeadNodeTimeout: controller.DefaultDeadNodeTimeout, MoveBytesPerSecond: controller.DefaultMoveBytesPerSecond,
		},
	}
}

// Load reads and validates the cluster file at path.
func Load(path string) (*File, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the cluster file: %w", err)
	}
	file, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("cluster file %s: %w", path, err)
	}
	return file, nil
}

// Parse decodes and validates a cluster file. It refuses unknown and repeated fields.
func Parse(data []byte) (*File, error) {
	var content *yaml.Node
	for decoder := yaml.NewDecoder(bytes.NewReader(data)); ; {
		var document yaml.Node
		if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, explainSyntaxError(data, err)
		}
		if root := document.Content[0]; root.ShortTag() == nullTag {
			continue
		} else if content != nil {
			return nil, fmt.Errorf("line %d: a second YAML document starts; describe one cluster per file", root.Line)
		}
		content = document.Content[0]
	}
	if content == nil {
		return nil, errors.New("the file is empty; it needs at least name and nodes")
	}
	file := NewDefaultFile()
	if err := decodeStrictly(content, file); err != nil {
		return nil, err
	}
	file.Settings.KeyPrefix = keyspace.ParsePrefix(file.Settings.KeyPrefix)
	if err := file.Validate(); err != nil {
		return nil, err
	}
	return file, nil
}

// Encode returns the file as YAML.
func (f *File) Encode() ([]byte, error) {
	var buffer bytes.Buffer
	encoder := yaml.NewEncoder(&buffer)
	encoder.SetIndent(2)
	err := errors.Join(encoder.Encode(f), encoder.Close())
	return buffer.Bytes(), err
}

// FindNode returns the node with the given ID, or nil.
func (f *File) FindNode(id domain.NodeID) *Node {
	if index := slices.IndexFunc(f.Nodes, func(node Node) bool { return node.ID == id }); index >= 0 {
		return &f.Nodes[index]
	}
	return nil
}

// ListNodeIDs returns the sorted IDs of the nodes that perform role.
func (f *File) ListNodeIDs(role cluster.Role) []domain.NodeID {
	var ids []domain.NodeID
	for _, node := range f.Nodes {
		if node.HasRole(role) {
			ids = append(ids, node.ID)
		}
	}
	slices.Sort(ids)
	return ids
}

// GetInitialSettings returns the catalog's settings for a new cluster.
func (f *File) GetInitialSettings() cluster.Settings {
	settings := cluster.NewDefaultSettings()
	settings.ReplicaCount, settings.InitialShardCount = f.ReplicaCount, f.ShardCount
	settings.InitialStorageNodeCount = len(f.ListNodeIDs(cluster.RoleStorage))
	settings.MinRetention, settings.MaxHistoryAge = f.Settings.MinRetention, f.Settings.MaxHistoryAge
	settings.IsBalancerEnabled = f.Settings.IsBalancerEnabled
	return settings
}
