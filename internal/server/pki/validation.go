package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"slices"
	"time"
)

// checkPEMBlocks refuses a truncated or damaged block, which the standard library would skip.
func checkPEMBlocks(text []byte) error {
	expectedCount, validCount := bytes.Count(append([]byte("\n"), text...), []byte("\n-----BEGIN")), 0
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if _, err := x509.ParseCertificate(block.Bytes); err == nil || block.Type != "CERTIFICATE" {
			validCount++
		}
	}
	if validCount < expectedCount {
		return fmt.Errorf("%d of its %d PEM blocks are truncated or damaged", expectedCount-validCount, expectedCount)
	}
	return nil
}

func checkValidity(certificate *x509.Certificate) error {
	if now := time.Now(); now.Before(certificate.NotBefore) || now.After(certificate.NotAfter) {
		return fmt.Errorf("certificate %q is valid only from %v to %v", certificate.Subject, certificate.NotBefore, certificate.NotAfter)
	}
	return nil
}

func verifyChain(certificate tls.Certificate, authorities *x509.CertPool, options x509.VerifyOptions) error {
	chain, err := x509.ParseCertificates(slices.Concat(certificate.Certificate...))
	if err != nil {
		return err
	}
	options.Roots, options.Intermediates = authorities, x509.NewCertPool()
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	_, err = chain[0].Verify(options)
	return err
}

// CheckServerUsage returns an error if clients would refuse a server with certificate because of its key usage.
func CheckServerUsage(certificate *x509.Certificate) error {
	usages := certificate.ExtKeyUsage
	if len(usages) > 0 && !slices.Contains(usages, x509.ExtKeyUsageServerAuth) && !slices.Contains(usages, x509.ExtKeyUsageAny) {
		return fmt.Errorf("certificate %q lacks the extended key usage serverAuth", certificate.Subject)
	}
	return nil
}
