package main

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/base/atomicfile"
	"github.com/rovana-cloud/kshard/internal/server/config"
	"github.com/rovana-cloud/kshard/internal/server/pki"
)

func init() { addCommand(newCertsCommand) }

// gatewayHostsName is the file in --output-dir that lists the --gateway-host names.
const gatewayHostsName = "gateway-hosts"

func newCertsCommand() *cobra.Command {
	var clusterFile, outputDirectory string
	var addedHosts, removedHosts []string
	var validity time.Duration
	var isRenewing bool
	command := &cobra.Command{
		Use:   "certs --cluster-file FILE --output-dir DIR",
		Short: "Create a CA and the node, client, admin, reader and metrics certificates of a cluster",
		Long: `Create a CA and the certificates of a cluster in DIR:

  ca.crt, ca.key            the CA; ca.key belongs on no node
  node-ID.crt, node-ID.key  one node, for peers, clients and metrics
  client.crt, client.key    the etcd API only, for API servers and etcdctl
  admin.crt, admin.key      the etcd API and admin commands
  reader.crt, reader.key    reads, backups and status only
  metrics.crt, metrics.key  metrics and health checks only, for Prometheus
  gateway-hosts             the names from --gateway-host

Existing certificates are kept unless they have expired or no longer match the cluster
file, so run the command again after adding a node. The names that an earlier
--gateway-host added stay, and new gateways get them too.`,
		Example: `  kshard certs --cluster-file cluster.yaml --output-dir pki
  kshard certs --cluster-file cluster.yaml --output-dir pki --gateway-host kshard.example.com --renew`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if validity <= 0 {
				return fmt.Errorf("--validity is %v; use a positive duration", validity)
			}
			for _, host := range addedHosts {
				if _, _, err := config.SplitAddress(net.JoinHostPort(host, "1")); err != nil || host == "" {
					return fmt.Errorf("--gateway-host is %q; use a DNS name or an IP address without a port", host)
				}
			}
			if len(removedHosts) > 0 && !isRenewing {
				return errors.New("--remove-gateway-host needs --renew")
			}
			file, err := config.Load(clusterFile)
			if err != nil {
				return err
			}
			if _, err := os.Stat(pki.GetFiles(outputDirectory, "").TrustedAuthorities); err != nil && isRenewing {
				return fmt.Errorf("--renew needs the cluster's CA in --output-dir: %w", err)
			}
			authority, err := pki.OpenAuthority(outputDirectory, file.Name)
			if err != nil {
				return err
			}
			hostsPath := filepath.Join(outputDirectory, gatewayHostsName)
			gatewayHosts, err := readGatewayHosts(hostsPath, authority, file)
			if err != nil {
				return err
			}
			gatewayHosts = slices.Compact(slices.Sorted(slices.Values(excludeHosts(append(gatewayHosts, addedHosts...), removedHosts))))
			if err := atomicfile.Write(hostsPath, []byte(strings.Join(gatewayHosts, "\n"))); err != nil {
				return err
			}
			return issueCertificates(command.OutOrStdout(), authority, listSubjects(file, gatewayHosts), validity, isRenewing)
		},
	}
	flags := command.Flags()
	flags.StringVar(&clusterFile, "cluster-file", "", "the cluster's YAML file")
	flags.StringVar(&outputDirectory, "output-dir", "", "directory of the CA and the certificates")
	flags.StringSliceVar(&addedHosts, "gateway-host", nil, "further name of every gateway, such as a load balancer's (repeatable)")
	flags.StringSliceVar(&removedHosts, "remove-gateway-host", nil, "with --renew: an earlier --gateway-host to drop (repeatable)")
	flags.DurationVar(&validity, "validity", 365*24*time.Hour, "lifetime of new certificates")
	flags.BoolVar(&isRenewing, "renew", false, "reissue every certificate except the CA's, keeping the keys")
	markRequired(command, "cluster-file", "output-dir")
	return command
}

func buildNodeSubject(node config.Node) pki.Subject {
	subject := pki.Subject{Name: fmt.Sprint("node-", node.ID), Unit: pki.NodeUnit, Hosts: []string{"localhost", "127.0.0.1", "::1"}}
	for _, address := range node.ListAddresses() {
		host, _, _ := net.SplitHostPort(address) // The file has been validated.
		subject.Hosts = append(subject.Hosts, host)
	}
	return subject
}

func excludeHosts(hosts, excluded []string) []string {
	return slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { return slices.Contains(excluded, host) })
}

// readGatewayHosts returns the earlier --gateway-host names.
func readGatewayHosts(path string, authority *pki.Authority, file *config.File) ([]string, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return listIssuedGatewayHosts(authority, file)
	}
	return strings.Fields(string(data)), err
}

// listIssuedGatewayHosts returns the hosts in the gateways' certificates that do not come from file. A certificate
// that lacks an address of its node has a former one, so its hosts count only if all certificates share them.
func listIssuedGatewayHosts(authority *pki.Authority, file *config.File) ([]string, error) {
	var gatewayHosts []string
	certificateCount, hostCounts := 0, map[string]int{}
	for _, node := range file.Nodes {
		if node.ClientAddress == "" {
			continue
		}
		subject := buildNodeSubject(node)
		hosts, err := authority.ListHosts(subject.Name)
		if err != nil {
			return nil, err
		}
		certificateCount += min(len(hosts), 1)
		for _, host := range excludeHosts(hosts, subject.Hosts) {
			if hostCounts[host]++; len(excludeHosts(subject.Hosts, hosts)) == 0 {
				gatewayHosts = append(gatewayHosts, host)
			}
		}
	}
	for host, count := range hostCounts {
		if count == certificateCount {
			gatewayHosts = append(gatewayHosts, host)
		}
	}
	return gatewayHosts, nil
}

func listSubjects(file *config.File, gatewayHosts []string) []pki.Subject {
	subjects := []pki.Subject{
		{Name: "client", Unit: pki.ClientUnit}, {Name: "admin", Unit: pki.AdminUnit}, {Name: "reader", Unit: pki.ReaderUnit}, {Name: "metrics", Unit: pki.MetricsUnit},
	}
	for _, node := range file.Nodes {
		subject := buildNodeSubject(node)
		if node.ClientAddress != "" {
			subject.Hosts = append(subject.Hosts, gatewayHosts...)
		}
		subjects = append(subjects, subject)
	}
	return subjects
}

func issueCertificates(output io.Writer, authority *pki.Authority, subjects []pki.Subject, validity time.Duration, isRenewing bool) error {
	for _, subject := range subjects {
		if !isRenewing && authority.HasCertificate(subject) {
			fmt.Fprintf(output, "kept %s.crt\n", subject.Name)
			continue
		}
		if err := authority.IssueCertificate(subject, validity); err != nil {
			return err
		}
		fmt.Fprintf(output, "issued %s.crt\n", subject.Name)
	}
	return nil
}
