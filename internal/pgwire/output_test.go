package pgwire

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTLSRecordsFitInOneReadOfLibpq(t *testing.T) {
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(t, err)
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, publicKey, privateKey)
	require.NoError(t, err)
	serverSocket, clientSocket := net.Pipe()
	t.Cleanup(func() { require.NoError(t, clientSocket.Close()) })
	server := tls.Server(serverSocket, &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}}})
	client := tls.Client(clientSocket, &tls.Config{InsecureSkipVerify: true})
	go (&output{socket: server, writeBuffer: make([]byte, flushThresholdBytes)}).write()
	for unread := make([]byte, flushThresholdBytes); len(unread) > 0; {
		recordBytes, err := client.Read(unread) // A read returns one record.
		require.NoError(t, err)
		require.LessOrEqual(t, recordBytes, 8192)
		unread = unread[recordBytes:]
	}
}
