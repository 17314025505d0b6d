package credentials

import (
	"crypto/tls"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func createDirectory(t *testing.T, hosts ...string) Directory {
	directory := Directory(t.TempDir())
	require.NoError(t, directory.Create(hosts, DefaultValidity))
	return directory
}

func requireNode(t *testing.T, directory Directory) *Node {
	node, err := LoadNode(directory.GetNodePath())
	require.NoError(t, err)
	return node
}

// runHandshake returns the server's verdict on the client.
func runHandshake(t *testing.T, server, client *tls.Config) error {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", server)
	require.NoError(t, err)
	socket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	go func() { _ = tls.Client(socket, client).Handshake() }() // The server sees every failure.
	handshakeErr := accepted.(*tls.Conn).Handshake()
	require.NoError(t, socket.Close())
	require.NoError(t, listener.Close())
	_ = accepted.Close() // The client has gone.
	return handshakeErr
}

func TestOnlyNodesOfTheClusterArePeers(t *testing.T) {
	directory := createDirectory(t)
	server := requireNode(t, directory).NewPeerTLSConfig()
	// The client trusts the server, so that the server alone decides.
	presentCertificates := func(certificates ...tls.Certificate) error {
		client := server.Clone()
		client.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &append(certificates, tls.Certificate{})[0], nil
		}
		return runHandshake(t, server, client)
	}
	require.NoError(t, presentCertificates(server.Certificates...))
	require.ErrorContains(t, presentCertificates(), "didn't provide a certificate")
	require.ErrorContains(t, presentCertificates(requireNode(t, createDirectory(t)).Certificate), "unknown authority")

	authority, err := directory.openAuthority()
	require.NoError(t, err)
	template := newTemplate("client", time.Hour)
	template.DNSNames = []string{"client.example.com"}
	require.NoError(t, issueCertificate(template, &authority, directory.join("client.crt"), directory.join("client.key")))
	unnamed, err := tls.LoadX509KeyPair(directory.join("client.crt"), directory.join("client.key"))
	require.NoError(t, err)
	require.ErrorContains(t, presentCertificates(unnamed), "not "+NodeName)
}

func TestRenewalKeepsTheAuthorityAndThePasswords(t *testing.T) {
	directory := createDirectory(t)
	previous := requireNode(t, directory)
	password, err := directory.ReadAdministratorPassword()
	require.NoError(t, err)
	require.NoError(t, os.Remove(directory.joinNode(httpMetricsPasswordName)))
	require.NoError(t, directory.Create([]string{"*.db.example.com", "192.0.2.1"}, time.Hour))

	renewed := requireNode(t, directory)
	require.NoError(t, runHandshake(t, previous.NewPeerTLSConfig(), renewed.NewPeerTLSConfig()))
	require.NoError(t, renewed.Certificate.Leaf.VerifyHostname("gateway.db.example.com"))
	require.NoError(t, renewed.Certificate.Leaf.VerifyHostname("192.0.2.1"))
	require.Equal(t, previous.HTTPAdminPassword, renewed.HTTPAdminPassword)
	require.NotEqual(t, previous.HTTPMetricsPassword, renewed.HTTPMetricsPassword)
	keptPassword, err := directory.ReadAdministratorPassword()
	require.NoError(t, err)
	require.Equal(t, password, keptPassword)
}

func TestCreateRefusesBadInput(t *testing.T) {
	directory := createDirectory(t)
	require.ErrorContains(t, directory.Create([]string{"gateway:7432"}, time.Hour), `the host "gateway:7432" is not`)
	require.ErrorContains(t, directory.Create(nil, 0), "the validity is 0s")
	require.NoError(t, writeFile(directory.GetPassfilePath(), "password"))
	require.ErrorContains(t, directory.Create(nil, time.Hour), "must hold one line")
	// A new authority would cut the node off from its cluster.
	require.NoError(t, os.Remove(directory.GetAuthorityPath()))
	require.ErrorContains(t, directory.Create(nil, time.Hour), "ca.crt: no such file")
}

func TestLoadNodeRefusesDamagedFiles(t *testing.T) {
	foreignPath := createDirectory(t).GetAuthorityPath()
	for expected, damage := range map[string]func(Directory) error{
		"node.key has mode 0644":       func(d Directory) error { return os.Chmod(d.joinNode(nodeKeyName), 0o644) },
		"node.crt: no such file":       func(d Directory) error { return os.Remove(d.joinNode(nodeCertificateName)) },
		"http-admin.password is empty": func(d Directory) error { return writeFile(d.joinNode(httpAdminPasswordName), "\n") },
		"no SCRAM-SHA-256 verifier":    func(d Directory) error { return writeFile(d.joinNode(verifierName), "password") },
		"ca.crt holds no certificate":  func(d Directory) error { return writeFile(d.joinNode(authorityCertificateName), "") },
		"unknown authority":            func(d Directory) error { return os.Rename(foreignPath, d.joinNode(authorityCertificateName)) },
		"certificate has expired":      func(Directory) error { time.Sleep(DefaultValidity + time.Hour); return nil },
	} {
		synctest.Test(t, func(t *testing.T) {
			directory := createDirectory(t)
			require.NoError(t, damage(directory))
			_, err := LoadNode(directory.GetNodePath())
			require.ErrorContains(t, err, expected)
		})
	}
}

func TestMockVerifierLooksLikeARealOne(t *testing.T) {
	secret, err := NewVerifier("password")
	require.NoError(t, err)
	genuine, err := secret.Decode()
	require.NoError(t, err)
	mock, err := secret.DeriveMock("ann").Decode()
	require.NoError(t, err)
	require.Equal(t, genuine.Iters, mock.Iters)
	require.Len(t, mock.Salt, len(genuine.Salt))
	require.Equal(t, secret.DeriveMock("ann"), secret.DeriveMock("ann"))
	require.NotEqual(t, secret.DeriveMock("ann"), secret.DeriveMock("bob"))
}

func TestExpiryTimeIncludesTheAuthority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, startTime := createDirectory(t), time.Now()
		require.WithinDuration(t, startTime.Add(DefaultValidity), requireNode(t, directory).ExpiryTime, time.Hour)
		time.Sleep(authorityValidity - year)
		require.NoError(t, directory.Create(nil, DefaultValidity))
		require.WithinDuration(t, startTime.Add(authorityValidity), requireNode(t, directory).ExpiryTime, time.Hour)
	})
}

func TestPasswordsArePreparedAsByLibpq(t *testing.T) {
	for password, expected := range map[string]string{
		"a\u1806b": "ab", "a\u200bb": "a b", "a\u00a0b": "a b", "a\u00adb": "ab", "\u00ad": "\u00ad", "\u2168": "IX", "\u2168\x07": "\u2168\x07", "a\u0340": "a\u0340",
	} {
		require.Equal(t, expected, preparePassword(password), "%+q", password)
	}
}
