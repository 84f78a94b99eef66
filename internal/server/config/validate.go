package config

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"

	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/coordinator/controller"
)

const maxShardCount = 4096

var (
	namePattern     = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._/-]{0,62}$`)
	hostNamePattern = regexp.MustCompile(`^([A-Za-z0-9_-]+\.)*[0-9_-]*[A-Za-z][A-Za-z0-9_-]*\.?$`)
	prefixPattern   = regexp.MustCompile(`^/[!-~]*$`)
	knownRoles      = []cluster.Role{cluster.RoleCoordinator, cluster.RoleStorage, cluster.RoleGateway}
)

const nameRule = "1 to 63 letters, digits and the characters . _ / -, starting with a letter or digit"

// Validate returns an error that names the first invalid field and its remedy.
func (f *File) Validate() error {
	switch {
	case f.Version != FormatVersion:
		return fmt.Errorf("version is %d, but this program reads version %d", f.Version, FormatVersion)
	case !namePattern.MatchString(f.Name):
		return fmt.Errorf("name is %q; use %s", f.Name, nameRule)
	case f.ShardCount < 1 || f.ShardCount > maxShardCount:
		return fmt.Errorf("shards is %d; use 1 to %d", f.ShardCount, maxShardCount)
	}
	if err := f.GetInitialSettings().Validate(); err != nil {
		return err
	}
	if err := f.Settings.validate(); err != nil {
		return err
	}
	ids, owners := map[domain.NodeID]bool{}, map[string]domain.NodeID{}
	for index, node := range f.Nodes {
		if node.ID == 0 || ids[node.ID] {
			return fmt.Errorf("element %d of nodes has id %d; give each node a positive id of its own", index+1, node.ID)
		}
		ids[node.ID] = true
		if err := node.validate(); err != nil {
			return fmt.Errorf("node %d: %w", node.ID, err)
		}
		for _, address := range node.ListAddresses() {
			// Nodes on different machines may each serve clients or metrics on the same loopback port.
			if owner := owners[address]; owner == node.ID || (owner != 0 && (address == node.PeerAddress || !IsLoopback(address) || IsLoopback(node.PeerAddress))) {
				return fmt.Errorf("node %d: address %s is already used by node %d; choose another port", node.ID, address, owner)
			}
			owners[address] = node.ID
		}
	}
	if err := f.validateZones(); err != nil {
		return err
	}
	return f.validateRoleCounts()
}

func (f *File) validateZones() error {
	var records []cluster.Node
	for _, node := range f.Nodes {
		if len(f.Zones) > 0 && !slices.Contains(f.Zones, node.Zone) {
			return fmt.Errorf("node %d: zone is %q; use one of %q, or add it to zones", node.ID, node.Zone, f.Zones)
		}
		records = append(records, node.GetRecord())
	}
	return cluster.CheckZoneSpelling(records)
}

func (f *File) validateRoleCounts() error {
	if count := len(f.ListNodeIDs(cluster.RoleCoordinator)); count < 1 || count > cluster.MaxSequencerMembers {
		return fmt.Errorf("%d nodes have the role coordinator; use 6 in three zones, or else 3 or 5 (the range is 1 to %d)", count, cluster.MaxSequencerMembers)
	}
	if count := len(f.ListNodeIDs(cluster.RoleStorage)); count < f.ReplicaCount {
		return fmt.Errorf("%d nodes have the role storage, but replicas is %d; add storage nodes or lower replicas", count, f.ReplicaCount)
	}
	if len(f.ListNodeIDs(cluster.RoleGateway)) == 0 {
		return errors.New("no node has the role gateway; add one, with a client_address")
	}
	return nil
}

func (s Settings) validate() error {
	switch {
	case !prefixPattern.MatchString(s.KeyPrefix + "/"):
		return fmt.Errorf("key_prefix is %q; use the API servers' --etcd-prefix, in printable ASCII without spaces, such as /registry", s.KeyPrefix)
	case s.ProgressNotifyInterval <= 0:
		return fmt.Errorf("progress_notify_interval is %v; use a positive duration", s.ProgressNotifyInterval)
	case s.BookmarkInterval <= 0:
		return fmt.Errorf("bookmark_interval is %v; use a positive duration", s.BookmarkInterval)
	case s.DeadNodeTimeout < controller.MinDeadNodeTimeout:
		return fmt.Errorf("dead_node_timeout is %v; use at least %v", s.DeadNodeTimeout, controller.MinDeadNodeTimeout)
	case s.MoveBytesPerSecond <= 0:
		return fmt.Errorf("move_bytes_per_second is %d; use a positive number", s.MoveBytesPerSecond)
	}
	for _, prefix := range s.BookmarkPrefixes {
		if !prefixPattern.MatchString(prefix) {
			return fmt.Errorf("bookmark_prefixes has %q; use key prefixes, such as %s/pods/", prefix, s.KeyPrefix)
		}
	}
	return nil
}

func (n Node) validate() error {
	if len(n.Roles) == 0 {
		return fmt.Errorf("roles is empty; list one or more of %v", knownRoles)
	}
	for index, role := range n.Roles {
		if !slices.Contains(knownRoles, role) || slices.Index(n.Roles, role) != index {
			return fmt.Errorf("role %q is unknown or repeated; list each of %v at most once", role, knownRoles)
		}
	}
	switch isGateway := n.HasRole(cluster.RoleGateway); {
	case n.Zone != "" && !namePattern.MatchString(n.Zone):
		return fmt.Errorf("zone is %q; use %s", n.Zone, nameRule)
	case n.PeerAddress == "":
		return errors.New("peer_address is missing; give the HOST:PORT that other nodes connect to")
	case isGateway && n.ClientAddress == "":
		return errors.New("client_address is missing; give the HOST:PORT of the gateway's etcd API")
	case !isGateway && n.ClientAddress != "":
		return errors.New("client_address is set without the role gateway; add the role or remove the address")
	}
	for _, address := range n.ListAddresses() {
		host, _, err := SplitAddress(address)
		if err != nil {
			return err
		}
		if IsWildcardHost(host) {
			return fmt.Errorf("address %q names no host; give the host that others connect to, and bind to all interfaces with the --listen-* flags of `kshard node`", address)
		}
	}
	return nil
}

// SplitAddress parses HOST:PORT. The host may be empty.
func SplitAddress(address string) (host string, port int, err error) {
	host, portText, err := net.SplitHostPort(address)
	if err == nil {
		port, err = strconv.Atoi(portText)
	}
	_, ipError := netip.ParseAddr(host)
	if err != nil || port < 1 || port > 65535 || !decimalPattern.MatchString(portText) || (host != "" && ipError != nil && !hostNamePattern.MatchString(host)) {
		return "", 0, fmt.Errorf("address %q is invalid; use HOST:PORT without a URL scheme, such as 10.0.0.1:2379 or \"[fd00::1]:2379\"", address)
	}
	return host, port, nil
}

// IsWildcardHost reports whether listening on host binds all interfaces.
func IsWildcardHost(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }

// IsLoopback reports whether the host of address is localhost or a loopback IP address.
func IsLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}
