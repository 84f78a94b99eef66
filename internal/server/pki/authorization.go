package pki

import (
	"crypto/x509"
	"fmt"
	"slices"
)

// Authorizer returns an error unless the holder of a trusted certificate may use a service.
type Authorizer func(*x509.Certificate) error

// AuthorizePeer accepts the certificates of nodes.
func AuthorizePeer(certificate *x509.Certificate) error { return CheckUnit(certificate, NodeUnit) }

// AuthorizeClient accepts the certificates that may use the etcd API. It requires no unit, because an
// API server's certificate often comes from a CA that sets none.
func AuthorizeClient(certificate *x509.Certificate) error {
	if HasUnit(certificate, MetricsUnit) && !HasUnit(certificate, ReaderUnit) {
		return fmt.Errorf("certificate %q has the organizational unit %s, which allows only metrics", certificate.Subject, MetricsUnit)
	}
	return nil
}

// HasUnit reports whether certificate has the organizational unit.
func HasUnit(certificate *x509.Certificate, unit string) bool {
	return slices.Contains(certificate.Subject.OrganizationalUnit, unit)
}

// CheckUnit returns an error unless certificate has the organizational unit.
func CheckUnit(certificate *x509.Certificate, unit string) error {
	if !HasUnit(certificate, unit) {
		return fmt.Errorf("certificate %q lacks the organizational unit %s", certificate.Subject, unit)
	}
	return nil
}
