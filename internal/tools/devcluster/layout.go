package devcluster

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	mathrand "math/rand/v2"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/rovana-cloud/kshard/internal/base/atomicfile"
	"github.com/rovana-cloud/kshard/internal/base/cluster"
	"github.com/rovana-cloud/kshard/internal/server/config"
)

// Peer and metrics ports come from above Linux's default ephemeral range, so that no outgoing
// connection takes the port of a stopped node.
const (
	firstPort = 61000
	portCount = 4500
)

// LoadFile returns the cluster file in directory. If there is none, it returns a default file
// without nodes, whose random name keeps two clusters on one machine apart.
func LoadFile(directory string) (*config.File, error) {
	file, err := config.Load(getClusterFilePath(directory))
	if errors.Is(err, fs.ErrNotExist) {
		file, err = config.NewDefaultFile(), nil
		file.Name = "dev-" + strings.ToLower(rand.Text()[:8])
	}
	return file, err
}

func saveFile(directory string, file *config.File) error {
	data, err := file.Encode()
	if err != nil {
		return err
	}
	if previous, _ := os.ReadFile(getClusterFilePath(directory)); bytes.Equal(previous, data) {
		return nil
	}
	return atomicfile.Write(getClusterFilePath(directory), data)
}

// AddNodes appends nodes with the single role until file has count of them.
func AddNodes(file *config.File, role cluster.Role, count int) {
	node := config.Node{Roles: []cluster.Role{role}}
	for _, existing := range file.Nodes {
		node.ID = max(node.ID, existing.ID)
	}
	for range count - len(file.ListNodeIDs(role)) {
		node.ID++
		file.Nodes = append(file.Nodes, node)
	}
}

// assignAddresses gives gateway i the client port firstClientPort+i, and every node peer and
// metrics ports. A node keeps its ports unless another program has taken them.
func assignAddresses(file *config.File, locks *portLocks, clientHost string, firstClientPort int, isRunning func(config.Node) bool) error {
	isTaken := map[string]bool{}
	for index, id := range file.ListNodeIDs(cluster.RoleGateway) {
		address := net.JoinHostPort(clientHost, strconv.Itoa(firstClientPort+index))
		file.FindNode(id).ClientAddress, isTaken[address] = address, true
	}
	var unassigned []*string
	for index := range file.Nodes {
		node := &file.Nodes[index]
		isKept := isRunning(*node)
		for _, address := range []*string{&node.PeerAddress, &node.MetricsAddress} {
			if isLocked := *address != "" && !isTaken[*address] && locks.tryLock(*address, isKept); !isLocked && (*address == "" || !isKept) {
				unassigned = append(unassigned, address)
			}
			isTaken[*address] = true
		}
	}
	start := mathrand.IntN(portCount)
	for offset := 0; offset < portCount && len(unassigned) > 0; offset++ {
		address := fmt.Sprint("127.0.0.1:", firstPort+(start+offset)%portCount)
		if !isTaken[address] && locks.tryLock(address, false) {
			*unassigned[0] = address
			unassigned = slices.Delete(unassigned, 0, 1)
		}
	}
	if len(unassigned) > 0 {
		return fmt.Errorf("%d more free loopback ports are needed from %d to %d; use fewer nodes", len(unassigned), firstPort, firstPort+portCount-1)
	}
	return nil
}
