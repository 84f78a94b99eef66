// Package pki issues a cluster's certificates and builds its mutual TLS configurations.
//
// A certificate's organizational unit decides what its holder may do: NodeUnit allows node-to-node
// connections, AdminUnit allows admin calls, ReaderUnit allows only reads, backups and
// status, and MetricsUnit allows nothing but metrics.
// Any other trusted certificate may use the etcd API.
//
// Credentials own the loaded certificates, and are safe for concurrent use. The package has no other state.
package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"
)

// The organizational units of certificates.
const (
	NodeUnit    = "kshard-node"
	AdminUnit   = "kshard-admin"
	ClientUnit  = "kshard-client"
	ReaderUnit  = "kshard-reader"
	MetricsUnit = "kshard-metrics"
)

// reloadInterval is the least time between two reads of the files.
const reloadInterval = time.Second

// Files are the paths of PEM files.
type Files struct {
	Certificate, Key, TrustedAuthorities string
}

// Credentials follow Files as they change: a handshake sees their contents of at most
// reloadInterval ago. Established connections are not affected. The methods are safe for
// concurrent use.
type Credentials struct {
	files  Files
	checks []Authorizer
	logger *slog.Logger

	mutex sync.Mutex
	// contents is in use. lastError is that of the last reload, so that each is logged once.
	contents    [3][]byte
	lastError   string
	readTime    time.Time
	certificate tls.Certificate
	authorities *x509.CertPool
	// verifications that the certificate in use passes must succeed for its replacement too.
	verifications []x509.VerifyOptions
	isPeer        bool
}

// LoadCredentials reads files, whose certificate must pass checks. After a later invalid change, the last valid contents stay in use.
func LoadCredentials(files Files, logger *slog.Logger, checks ...Authorizer) (*Credentials, error) {
	c := &Credentials{files: files, checks: checks, logger: logger}
	if _, err := c.readFiles(); err != nil {
		return nil, err
	}
	c.verifications = []x509.VerifyOptions{{KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}}}
	return c, nil
}

func (c *Credentials) readFiles() (hasChanged bool, err error) {
	c.readTime = time.Now()
	var contents [3][]byte
	for index, path := range []string{c.files.Certificate, c.files.Key, c.files.TrustedAuthorities} {
		if contents[index], err = os.ReadFile(path); err != nil {
			return false, err
		}
	}
	if c.authorities != nil && slices.EqualFunc(contents[:], c.contents[:], bytes.Equal) {
		return false, nil
	}
	certificate, err := c.parseKeyPair(contents[0], contents[1])
	if err != nil {
		return false, fmt.Errorf("certificate %s with key %s: %w", c.files.Certificate, c.files.Key, err)
	}
	if err := checkPEMBlocks(contents[2]); err != nil {
		return false, fmt.Errorf("CA file %s: %w", c.files.TrustedAuthorities, err)
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(contents[2]) {
		return false, fmt.Errorf("CA file %s contains no PEM certificate", c.files.TrustedAuthorities)
	}
	// The client port's CA file names the issuers of its clients, which need not include the port's own.
	hasNewClientAuthorities := !c.isPeer && !authorities.Equal(c.authorities)
	for _, options := range c.verifications {
		if hasNewClientAuthorities || verifyChain(c.certificate, c.authorities, options) != nil {
			continue
		}
		if err := verifyChain(certificate, authorities, options); err != nil {
			return false, fmt.Errorf("certificate %s fails the verification with %s: %w", c.files.Certificate, c.files.TrustedAuthorities, err)
		}
	}
	c.contents, c.certificate, c.authorities = contents, certificate, authorities
	return true, nil
}

func (c *Credentials) parseKeyPair(certificateText, keyText []byte) (tls.Certificate, error) {
	certificate, err := tls.X509KeyPair(certificateText, keyText)
	if err != nil {
		return certificate, err
	}
	err = checkPEMBlocks(certificateText)
	for _, check := range c.checks {
		err = errors.Join(err, check(certificate.Leaf))
	}
	// A start has no better certificate, and the node's other ports may work without this one.
	if c.certificate.Leaf != nil {
		err = errors.Join(err, checkValidity(certificate.Leaf))
	}
	return certificate, err
}

func (c *Credentials) getCurrent() (tls.Certificate, *x509.CertPool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.readTime) >= reloadInterval {
		hasChanged, err := c.readFiles()
		if err != nil && err.Error() != c.lastError {
			c.logger.Error("cannot reload TLS files; keeping the previous ones", "error", err)
		} else if hasChanged {
			c.logger.Info("reloaded TLS files", "certificate", c.files.Certificate, "expiry", c.certificate.Leaf.NotAfter)
		}
		c.lastError = fmt.Sprint(err)
	}
	return c.certificate, c.authorities
}

// SetPeerHost makes a reload refuse files with which this node would stop accepting itself as the peer at host.
func (c *Credentials) SetPeerHost(host string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isPeer = true
	c.verifications = append(c.verifications,
		x509.VerifyOptions{DNSName: host}, x509.VerifyOptions{KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
}

// GetCertificate returns the current certificate.
func (c *Credentials) GetCertificate() *x509.Certificate {
	certificate, _ := c.getCurrent()
	return certificate.Leaf
}

func (c *Credentials) createConfig(authorize Authorizer) *tls.Config {
	certificate, authorities := c.getCurrent()
	return &tls.Config{
		MinVersion: tls.VersionTLS12, Certificates: []tls.Certificate{certificate},
		RootCAs: authorities, ClientCAs: authorities, ClientAuth: tls.RequireAndVerifyClientCert,
		// Every connection is verified against the current files.
		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.VerifiedChains) == 0 {
				return errors.New("the connection has no verified certificate")
			}
			return authorize(state.VerifiedChains[0][0])
		},
	}
}

// NewServerConfig returns a configuration that requires a trusted client certificate that authorize accepts.
func (c *Credentials) NewServerConfig(authorize Authorizer) *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS12,
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return c.createConfig(authorize), nil },
	}
}

// NewMonitoringConfig returns a configuration that accepts any trusted client certificate, or none. The
// server must check tls.ConnectionState.VerifiedChains for each request that needs one.
func (c *Credentials) NewMonitoringConfig() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS12, GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		config := c.createConfig(nil)
		config.ClientAuth, config.VerifyConnection = tls.VerifyClientCertIfGiven, nil
		return config, nil
	}}
}

// NewPeerDialConfig returns the configuration for one connection to the node at host.
func (c *Credentials) NewPeerDialConfig(host string) *tls.Config {
	config := c.createConfig(AuthorizePeer)
	config.ServerName = host
	return config
}
