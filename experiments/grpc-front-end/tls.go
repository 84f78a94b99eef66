package main

import (
	"log/slog"
	"time"

	"github.com/rovana-cloud/kshard/internal/server/pki"
)

const (
	host            = "127.0.0.1"
	certificateName = "node"
)

// issueCertificate creates the certificate of both ends, if TLS is enabled.
func issueCertificate() {
	if *tlsDirectory == "" {
		return
	}
	authority, err := pki.OpenAuthority(*tlsDirectory, "experiment")
	checkError(err)
	checkError(authority.IssueCertificate(pki.Subject{Name: certificateName, Unit: pki.NodeUnit, Hosts: []string{host}}, time.Hour))
}

func loadCredentials() *pki.Credentials {
	credentials, err := pki.LoadCredentials(pki.GetFiles(*tlsDirectory, certificateName), slog.Default())
	checkError(err)
	return credentials
}
