package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rovana-cloud/kshard/internal/base/admin"
	"github.com/rovana-cloud/kshard/internal/tools/checklist"
)

// connectionFlags are the flags of every subcommand that talks to a running cluster.
type connectionFlags struct {
	// checklist is nil without addAcceptFlag.
	checklist       *checklist.Checklist
	endpoints       []string
	authorityFile   string
	certificateFile string
	keyFile         string
	timeout         time.Duration
	// flagPrefix precedes the names of the TLS flags in errors.
	flagPrefix string
	// client is nil until the first call. All calls of a command share it, and so reach one cluster.
	client *admin.Client
}

func addConnectionFlags(command *cobra.Command) *connectionFlags {
	connection := &connectionFlags{}
	flags := command.Flags()
	flags.StringSliceVar(&connection.endpoints, "endpoints", []string{"127.0.0.1:2379"}, "HOST:PORT of one or more gateways")
	flags.StringVar(&connection.authorityFile, "cacert", "", "CA bundle that verifies the gateways")
	flags.StringVar(&connection.certificateFile, "cert", "", "admin certificate, or a reader certificate for status, top, backup and list")
	flags.StringVar(&connection.keyFile, "key", "", "private key of --cert")
	flags.DurationVar(&connection.timeout, "command-timeout", 15*time.Second, "how long to retry while the cluster does not answer")
	return connection
}

// loadTLSConfig returns nil if neither the flags nor the endpoints ask for TLS.
func (c *connectionFlags) loadTLSConfig() (*tls.Config, error) {
	if c.authorityFile+c.certificateFile+c.keyFile == "" && !strings.Contains(strings.Join(c.endpoints, ","), "https://") {
		return nil, nil
	}
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if c.authorityFile != "" {
		bundle, err := os.ReadFile(c.authorityFile)
		if err != nil {
			return nil, fmt.Errorf("read --%scacert: %w", c.flagPrefix, err)
		}
		config.RootCAs = x509.NewCertPool()
		if !config.RootCAs.AppendCertsFromPEM(bundle) {
			return nil, fmt.Errorf("--%scacert %q contains no PEM certificate", c.flagPrefix, c.authorityFile)
		}
	}
	if (c.certificateFile == "") != (c.keyFile == "") {
		return nil, fmt.Errorf("--%[1]scert and --%[1]skey must be passed together", c.flagPrefix)
	}
	if c.certificateFile != "" {
		certificate, err := tls.LoadX509KeyPair(c.certificateFile, c.keyFile)
		if err != nil {
			return nil, fmt.Errorf("load --%[1]scert and --%[1]skey: %[2]w", c.flagPrefix, err)
		}
		config.Certificates = []tls.Certificate{certificate}
	}
	return config, nil
}

// getAddresses returns the endpoints as HOST:PORT, without the URL schemes that etcdctl accepts.
func (c *connectionFlags) getAddresses() []string {
	var addresses []string
	for _, endpoint := range c.endpoints {
		addresses = append(addresses, strings.TrimPrefix(strings.TrimPrefix(endpoint, "http://"), "https://"))
	}
	return addresses
}

func (c *connectionFlags) getClient() (*admin.Client, error) {
	if c.client != nil {
		return c.client, nil
	}
	tlsConfig, err := c.loadTLSConfig()
	if err == nil {
		c.client, err = admin.NewClient(c.getAddresses(), tlsConfig)
	}
	if err == nil && tlsConfig != nil && !slices.ContainsFunc([]string{c.authorityFile, c.certificateFile, c.keyFile}, isSpecialFile) {
		c.client.ReloadTLSConfig(c.loadTLSConfig)
	}
	return c.client, err
}

// isSpecialFile reports whether a second read of path may block, as that of a pipe does.
func isSpecialFile(path string) bool {
	info, err := os.Stat(path)
	return err == nil && !info.Mode().IsRegular()
}

// callAdmin invokes one admin method, retrying for the command timeout.
func (c *connectionFlags) callAdmin(ctx context.Context, method string, body, result any) error {
	client, err := c.getClient()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	return client.Call(ctx, method, body, result)
}
