package credentials

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// The users of the HTTP port.
const (
	HTTPAdminUser   = "admin"
	HTTPMetricsUser = "metrics"
)

// Node holds the credentials of a node. It is immutable.
type Node struct {
	Certificate tls.Certificate
	// AdministratorVerifier verifies the SQL password of Administrator.
	AdministratorVerifier                  Verifier
	HTTPAdminPassword, HTTPMetricsPassword string

	// ExpiryTime is when Certificate or its authority expires, whichever is first.
	ExpiryTime time.Time

	authorities *x509.CertPool
}

// LoadNode reads a copy of Directory.GetNodePath, and checks that other nodes would accept its certificate.
func LoadNode(directory string) (*Node, error) {
	node, err := loadNode(directory)
	if err != nil {
		return nil, fmt.Errorf("load the credentials in %s: %w", directory, err)
	}
	return node, nil
}

func loadNode(directory string) (*Node, error) {
	node := &Node{authorities: x509.NewCertPool()}
	authorities, err := os.ReadFile(filepath.Join(directory, authorityCertificateName))
	if err != nil {
		return nil, err
	}
	if !node.authorities.AppendCertsFromPEM(authorities) {
		return nil, fmt.Errorf("%s holds no certificate", authorityCertificateName)
	}
	certificate, err := os.ReadFile(filepath.Join(directory, nodeCertificateName))
	if err != nil {
		return nil, err
	}
	var key, verifier string
	for name, target := range map[string]*string{
		nodeKeyName: &key, verifierName: &verifier, httpAdminPasswordName: &node.HTTPAdminPassword, httpMetricsPasswordName: &node.HTTPMetricsPassword,
	} {
		if *target, err = readSecret(filepath.Join(directory, name)); err != nil {
			return nil, err
		}
	}
	if node.AdministratorVerifier = Verifier(verifier); !node.AdministratorVerifier.IsValid() {
		return nil, fmt.Errorf("%s holds no SCRAM-SHA-256 verifier", verifierName)
	}
	if node.Certificate, err = tls.X509KeyPair(certificate, []byte(key)); err != nil {
		return nil, err
	}
	return node, node.verifyCertificate()
}

// verifyCertificate also sets ExpiryTime.
func (n *Node) verifyCertificate() error {
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		options := x509.VerifyOptions{DNSName: NodeName, Roots: n.authorities, KeyUsages: []x509.ExtKeyUsage{usage}}
		chains, err := n.Certificate.Leaf.Verify(options)
		if err != nil {
			return fmt.Errorf("%s: %w", nodeCertificateName, err)
		}
		// The certificate is accepted as long as any chain is valid.
		for _, chain := range chains {
			earliest := slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
			if earliest.NotAfter.After(n.ExpiryTime) {
				n.ExpiryTime = earliest.NotAfter
			}
		}
	}
	return nil
}

// readSecret returns the trimmed content of a file that only its owner and group can read.
func readSecret(path string) (string, error) {
	info, err := os.Stat(path)
	if err != nil {
		return "", err
	}
	if mode := info.Mode().Perm(); mode&0o027 != 0 {
		return "", fmt.Errorf("%s has mode %04o, but must have 0600 or 0640", path, mode)
	}
	content, err := os.ReadFile(path)
	secret := strings.TrimSpace(string(content))
	if err == nil && secret == "" {
		err = errors.New(path + " is empty")
	}
	return secret, err
}

// NewPeerTLSConfig returns the configuration of both ends of a connection between nodes.
func (n *Node) NewPeerTLSConfig() *tls.Config {
	return &tls.Config{
		Certificates: []tls.Certificate{n.Certificate}, MinVersion: tls.VersionTLS13,
		RootCAs: n.authorities, ServerName: NodeName, ClientCAs: n.authorities, ClientAuth: tls.RequireAndVerifyClientCert,
		// The authority may also have signed certificates that are not for nodes.
		VerifyConnection:       func(state tls.ConnectionState) error { return state.PeerCertificates[0].VerifyHostname(NodeName) },
		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}
}

// NewServerTLSConfig returns the configuration for SQL and HTTP clients, which authenticate by password.
func (n *Node) NewServerTLSConfig() *tls.Config {
	return &tls.Config{
		Certificates: []tls.Certificate{n.Certificate}, MinVersion: tls.VersionTLS12,
		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}
}
