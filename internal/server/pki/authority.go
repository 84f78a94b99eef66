package pki

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/rovana-cloud/kshard/internal/base/atomicfile"
)

const (
	authorityName     = "ca"
	authorityValidity = 10 * 365 * 24 * time.Hour
	// backdating lets machines with a late clock accept a new certificate.
	backdating = 24 * time.Hour
)

// Authority is a certificate authority that keeps NAME.crt and NAME.key files in one directory.
type Authority struct {
	directory   string
	clusterName string
	pair        tls.Certificate
}

// Subject describes a certificate to issue.
type Subject struct {
	// Name is the common name and the base name of the files.
	Name string
	Unit string
	// Hosts are the DNS names and IP addresses of a server. A client has none.
	Hosts []string
}

// GetFiles returns the paths that an Authority in directory uses for the subject name.
func GetFiles(directory, name string) Files {
	base := filepath.Join(directory, name)
	return Files{Certificate: base + ".crt", Key: base + ".key", TrustedAuthorities: filepath.Join(directory, authorityName+".crt")}
}

// OpenAuthority loads the authority in directory, or creates one if it has no CA certificate.
func OpenAuthority(directory, clusterName string) (*Authority, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	a, files := &Authority{directory: directory, clusterName: clusterName}, GetFiles(directory, authorityName)
	_, err := os.Stat(files.Certificate)
	if errors.Is(err, fs.ErrNotExist) {
		err = a.writeCertificate(files, authorityValidity, &x509.Certificate{
			Subject: pkix.Name{CommonName: "kshard CA", Organization: []string{clusterName}},
			IsCA:    true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
		})
	}
	if err == nil {
		a.pair, err = loadPairFromBundle(files)
	}
	if err == nil && !a.pair.Leaf.IsCA {
		err = fmt.Errorf("%s is not a CA certificate", files.Certificate)
	}
	if err != nil {
		return nil, fmt.Errorf("open the CA in %s, which needs both ca.crt and ca.key or neither: %w", directory, err)
	}
	if expiry := a.pair.Leaf.NotAfter; time.Now().After(expiry) {
		return nil, fmt.Errorf("the CA in %s expired at %s; replace it with a new one, in another directory", directory, expiry.Format(time.RFC3339))
	}
	return a, nil
}

// loadPairFromBundle finds the certificate of the key at any index. During a replacement of the CA, the file has two.
func loadPairFromBundle(files Files) (tls.Certificate, error) {
	bundle, bundleErr := os.ReadFile(files.Certificate)
	key, keyErr := os.ReadFile(files.Key)
	if err := cmp.Or(bundleErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	pair, err := tls.X509KeyPair(bundle, key)
	for block, rest := pem.Decode(bundle); err != nil && block != nil; block, rest = pem.Decode(rest) {
		if later, laterErr := tls.X509KeyPair(rest, key); laterErr == nil {
			return later, nil
		}
	}
	return pair, err
}

// HasCertificate reports whether subject has an unexpired certificate of this authority that is
// valid for all its hosts.
func (a *Authority) HasCertificate(subject Subject) bool {
	files := GetFiles(a.directory, subject.Name)
	pair, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
	return err == nil && pair.Leaf.CheckSignatureFrom(a.pair.Leaf) == nil && time.Now().Before(pair.Leaf.NotAfter) &&
		!slices.ContainsFunc(subject.Hosts, func(host string) bool { return pair.Leaf.VerifyHostname(host) != nil })
}

// ListHosts returns the DNS names and IP addresses in the certificate of the subject name, if it has one.
func (a *Authority) ListHosts(name string) ([]string, error) {
	path := GetFiles(a.directory, name).Certificate
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(data)
	certificate, err := x509.ParseCertificate(cmp.Or(block, &pem.Block{}).Bytes)
	if err != nil {
		return nil, fmt.Errorf("read the host names of %s; remove it to get a new one: %w", path, err)
	}
	hosts := certificate.DNSNames
	for _, address := range certificate.IPAddresses {
		hosts = append(hosts, address.String())
	}
	return hosts, nil
}

// IssueCertificate writes a certificate for subject. It keeps an existing key, so that a renewal
// replaces a single file.
func (a *Authority) IssueCertificate(subject Subject, validity time.Duration) error {
	template := &x509.Certificate{
		Subject:  pkix.Name{CommonName: subject.Name, Organization: []string{a.clusterName}, OrganizationalUnit: a.listUnits(subject)},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if len(subject.Hosts) > 0 {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	for _, host := range slices.Compact(slices.Sorted(slices.Values(subject.Hosts))) {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	if err := a.writeCertificate(GetFiles(a.directory, subject.Name), validity, template); err != nil {
		return fmt.Errorf("issue the certificate %q: %w", subject.Name, err)
	}
	return nil
}

// listUnits gives a reader MetricsUnit too, so that v0.5.0, which does not know ReaderUnit, refuses it instead of letting it write.
// v0.6.0 refuses that unit as well, so the renewal of a certificate that it has issued adds none.
func (a *Authority) listUnits(subject Subject) []string {
	if subject.Unit != ReaderUnit {
		return []string{subject.Unit}
	}
	files := GetFiles(a.directory, subject.Name)
	if pair, err := tls.LoadX509KeyPair(files.Certificate, files.Key); err == nil && !HasUnit(pair.Leaf, MetricsUnit) {
		return []string{ReaderUnit}
	}
	return []string{ReaderUnit, MetricsUnit}
}

func (a *Authority) writeCertificate(files Files, validity time.Duration, template *x509.Certificate) error {
	key, err := loadOrCreateKey(files.Key)
	if err != nil {
		return err
	}
	template.NotBefore, template.NotAfter, template.BasicConstraintsValid = time.Now().Add(-backdating), time.Now().Add(validity), true
	issuer, issuerKey := a.pair.Leaf, a.pair.PrivateKey
	if template.IsCA {
		issuer, issuerKey = template, key
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer, key.Public(), issuerKey)
	if err != nil {
		return err
	}
	return atomicfile.Write(files.Certificate, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}))
}

func loadOrCreateKey(path string) (crypto.Signer, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return createKey(path)
	}
	if err != nil {
		return nil, err
	}
	if block, _ := pem.Decode(data); block != nil {
		key, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if signer, isSigner := key.(crypto.Signer); isSigner {
			return signer, nil
		}
	}
	return nil, fmt.Errorf("%s is not a PKCS #8 private key; remove it to get a new one", path)
}

func createKey(path string) (crypto.Signer, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	return key, atomicfile.Write(path, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}))
}
