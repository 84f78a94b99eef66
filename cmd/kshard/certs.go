package main

import (
	"fmt"
	"io"
	"net"
	"time"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/config"
	"github.com/rovana-cloud/kshard/internal/pki"
)

func init() { addCommand(newCertsCommand) }

func newCertsCommand() *cobra.Command {
	var clusterFile, outputDirectory string
	var extraClientHosts []string
	var validity time.Duration
	var isRenewing bool
	command := &cobra.Command{
		Use:   "certs --cluster-file FILE --output-dir DIR",
		Short: "Create a CA and the node, client, admin and metrics certificates of a cluster",
		Long: `Create a CA and the certificates of a cluster in DIR:

  ca.crt, ca.key            the CA; ca.key belongs on no node
  node-ID.crt, node-ID.key  one node, for peers, clients and metrics
  client.crt, client.key    the etcd API only, for API servers and etcdctl
  admin.crt, admin.key      the etcd API and admin commands
  metrics.crt, metrics.key  metrics and health checks only, for Prometheus

Existing certificates are kept unless they have expired or no longer match the cluster
file, so run the command again after adding a node.`,
		Example: `  kshard certs --cluster-file cluster.yaml --output-dir pki
  kshard certs --cluster-file cluster.yaml --output-dir pki --gateway-host kshard.example.com --renew`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if validity <= 0 {
				return fmt.Errorf("--validity is %v; use a positive duration", validity)
			}
			for _, host := range extraClientHosts {
				if _, _, err := config.SplitAddress(net.JoinHostPort(host, "1")); err != nil || host == "" {
					return fmt.Errorf("--gateway-host is %q; use a DNS name or an IP address without a port", host)
				}
			}
			file, err := config.Load(clusterFile)
			if err != nil {
				return err
			}
			authority, err := pki.OpenAuthority(outputDirectory, file.Name)
			if err != nil {
				return err
			}
			return issueCertificates(command.OutOrStdout(), authority, listSubjects(file, extraClientHosts), validity, isRenewing)
		},
	}
	flags := command.Flags()
	flags.StringVar(&clusterFile, "cluster-file", "", "the cluster's YAML file")
	flags.StringVar(&outputDirectory, "output-dir", "", "directory of the CA and the certificates")
	flags.StringSliceVar(&extraClientHosts, "gateway-host", nil, "further name of every gateway, such as a load balancer's (repeatable)")
	flags.DurationVar(&validity, "validity", 365*24*time.Hour, "lifetime of new certificates")
	flags.BoolVar(&isRenewing, "renew", false, "reissue every certificate except the CA's, keeping the keys")
	markRequired(command, "cluster-file", "output-dir")
	return command
}

func listSubjects(file *config.File, extraClientHosts []string) []pki.Subject {
	subjects := []pki.Subject{{Name: "client", Unit: pki.ClientUnit}, {Name: "admin", Unit: pki.AdminUnit}, {Name: "metrics", Unit: pki.MetricsUnit}}
	for _, node := range file.Nodes {
		subject := pki.Subject{Name: fmt.Sprint("node-", node.ID), Unit: pki.NodeUnit, Hosts: []string{"localhost", "127.0.0.1", "::1"}}
		for _, address := range node.ListAddresses() {
			host, _, _ := net.SplitHostPort(address) // The file has been validated.
			subject.Hosts = append(subject.Hosts, host)
		}
		if node.ClientAddress != "" {
			subject.Hosts = append(subject.Hosts, extraClientHosts...)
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
