package credentials

import (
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
	"regexp"
	"strings"
	"time"

	"github.com/google/renameio/v2"
)

const (
	// Administrator is the SQL role whose password is in the directory.
	Administrator = "tessel"
	// NodeName is the DNS name in the certificate of every node.
	NodeName = "node.tessel.invalid"
	// DefaultValidity is the lifetime of a node certificate.
	DefaultValidity = 5 * year

	year              = 365 * 24 * time.Hour
	authorityValidity = 20 * year
	// maxClockSkew is how long before its creation a certificate is valid.
	maxClockSkew = 24 * time.Hour
	// passfilePrefix matches every host, port and database.
	passfilePrefix = "*:*:*:" + Administrator + ":"
)

// The file names.
const (
	authorityCertificateName = "ca.crt"
	authorityKeyName         = "ca.key"
	passfileName             = "admin.pgpass"
	nodeCertificateName      = "node.crt"
	nodeKeyName              = "node.key"
	verifierName             = "admin.scram"
	httpAdminPasswordName    = "http-admin.password"
	httpMetricsPasswordName  = "http-metrics.password"
)

var hostNamePattern = regexp.MustCompile(`^(\*\.)?[\w-]+(\.[\w-]+)*$`)

// Directory is the path of a cluster's credentials.
type Directory string

// GetAuthorityPath returns the certificate that clients trust.
func (d Directory) GetAuthorityPath() string { return d.join(authorityCertificateName) }

// GetPassfilePath returns the file for libpq's parameter passfile.
func (d Directory) GetPassfilePath() string { return d.join(passfileName) }

// GetNodePath returns the directory that LoadNode reads.
func (d Directory) GetNodePath() string { return d.join("node") }

func (d Directory) join(name string) string { return filepath.Join(string(d), name) }

func (d Directory) joinNode(name string) string { return filepath.Join(d.GetNodePath(), name) }

// Create issues a new node certificate for loopback and hosts. It keeps an existing authority and
// existing passwords, and creates the missing ones. Only the owner can read what it writes.
func (d Directory) Create(hosts []string, validity time.Duration) error {
	template, err := newNodeTemplate(hosts, validity)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(d.GetNodePath(), 0o700); err != nil {
		return err
	}
	authority, err := d.openAuthority()
	if err != nil {
		return fmt.Errorf("open the certificate authority in %s: %w", d, err)
	}
	return errors.Join(
		writePEM(d.joinNode(authorityCertificateName), "CERTIFICATE", authority.Leaf.Raw),
		issueCertificate(template, &authority, d.joinNode(nodeCertificateName), d.joinNode(nodeKeyName)),
		d.createPasswords())
}

func newTemplate(commonName string, validity time.Duration) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{
		Subject: pkix.Name{CommonName: commonName}, NotBefore: now.Add(-maxClockSkew), NotAfter: now.Add(validity), BasicConstraintsValid: true,
	}
}

func newNodeTemplate(hosts []string, validity time.Duration) (*x509.Certificate, error) {
	if validity <= 0 || validity > authorityValidity {
		return nil, fmt.Errorf("the validity is %s, but must be positive and at most %s", validity, authorityValidity)
	}
	template := newTemplate(NodeName, validity)
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	for _, host := range append([]string{NodeName, "localhost", "127.0.0.1", "::1"}, hosts...) {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else if hostNamePattern.MatchString(host) {
			template.DNSNames = append(template.DNSNames, host)
		} else {
			return nil, fmt.Errorf("the host %q is not an IP address, a DNS name, or a wildcard such as *.db.example.com", host)
		}
	}
	return template, nil
}

func isMissing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// openAuthority creates an authority only if no copy of an earlier one exists, which running nodes may trust.
func (d Directory) openAuthority() (tls.Certificate, error) {
	if isMissing(d.GetAuthorityPath()) && isMissing(d.joinNode(authorityCertificateName)) {
		template := newTemplate("Tessel cluster "+rand.Text(), authorityValidity)
		template.IsCA, template.MaxPathLenZero, template.KeyUsage = true, true, x509.KeyUsageCertSign
		if err := issueCertificate(template, nil, d.GetAuthorityPath(), d.join(authorityKeyName)); err != nil {
			return tls.Certificate{}, err
		}
	}
	return tls.LoadX509KeyPair(d.GetAuthorityPath(), d.join(authorityKeyName))
}

// issueCertificate writes a new key and its certificate, which is self-signed if issuer is nil.
func issueCertificate(template *x509.Certificate, issuer *tls.Certificate, certificatePath, keyPath string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return errors.Join(writePEM(keyPath, "PRIVATE KEY", encodedKey), writePEM(certificatePath, "CERTIFICATE", certificate))
}

func writePEM(path, blockType string, content []byte) error {
	return writeFile(path, string(pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content})))
}

func writeFile(path, content string) error {
	return renameio.WriteFile(path, []byte(content), 0o600, renameio.IgnoreUmask())
}

func (d Directory) createPasswords() error {
	for path, prefix := range map[string]string{
		d.GetPassfilePath(): passfilePrefix, d.joinNode(httpAdminPasswordName): "", d.joinNode(httpMetricsPasswordName): "",
	} {
		if isMissing(path) {
			if err := writeFile(path, prefix+rand.Text()+"\n"); err != nil {
				return err
			}
		}
	}
	password, err := d.ReadAdministratorPassword()
	if err != nil {
		return err
	}
	verifier, err := NewVerifier(password)
	if err != nil {
		return err
	}
	return writeFile(d.joinNode(verifierName), string(verifier)+"\n")
}

// ReadAdministratorPassword returns the SQL password of Administrator.
func (d Directory) ReadAdministratorPassword() (string, error) {
	line, err := readSecret(d.GetPassfilePath())
	if err != nil {
		return "", err
	}
	password, hasPrefix := strings.CutPrefix(line, passfilePrefix)
	if !hasPrefix || password == "" || strings.ContainsAny(password, ":\\\n") {
		return "", fmt.Errorf("%s must hold one line: %s and a password without a colon or backslash", d.GetPassfilePath(), passfilePrefix)
	}
	return password, nil
}

// GetHTTPAdminPasswordPath returns the file that holds the password of HTTPAdminUser.
func (d Directory) GetHTTPAdminPasswordPath() string { return d.joinNode(httpAdminPasswordName) }
