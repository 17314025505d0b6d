package pgwire

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/xdg-go/scram"

	"tessel/internal/credentials"
	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
)

const (
	scramMechanism = "SCRAM-SHA-256"
	// boundScramMechanism also proves that client and server see the same certificate.
	boundScramMechanism = scramMechanism + "-PLUS"
)

// authenticate returns the role of user. If the server has credentials, the client must use TLS and prove the password.
func (c *connection) authenticate(ctx context.Context, user string) (*catalog.Role, error) {
	isChecked := c.server.credentials != nil
	switch {
	case user == "":
		return nil, sqlerror.New(sqlerror.InvalidAuthorizationSpecification, "no user name specified in startup packet")
	case isChecked && !c.isEncrypted():
		return nil, sqlerror.New(sqlerror.InvalidAuthorizationSpecification, "the gateway requires TLS").
			WithHint("Connect with sslmode=verify-full, and the cluster's ca.crt as sslrootcert.")
	}
	role, err := c.server.engine.FindRole(ctx, user)
	if err != nil {
		return nil, err
	}
	if isChecked {
		if err := c.verifyPassword(user, c.server.selectVerifier(user, role)); err != nil {
			return nil, err
		}
	}
	switch {
	case role == nil:
		return nil, sqlerror.New(sqlerror.InvalidAuthorizationSpecification, "role %q does not exist", user)
	case !role.CanLogin:
		return nil, sqlerror.New(sqlerror.InvalidAuthorizationSpecification, "role %q is not permitted to log in", user)
	default:
		return role, nil
	}
}

// selectVerifier gives an unknown user, whose role is nil, an exchange that looks like a wrong password.
func (s *Server) selectVerifier(user string, role *catalog.Role) credentials.Verifier {
	switch {
	case role != nil && role.ID == catalog.AdministratorID:
		return s.credentials.AdministratorVerifier
	case role != nil && role.Verifier != "":
		return role.Verifier
	default:
		return s.credentials.AdministratorVerifier.DeriveMock(user)
	}
}

// findChannelBinding returns the zero value if the certificate's signature algorithm defines no binding.
func findChannelBinding(certificate *x509.Certificate) scram.ChannelBinding {
	binding, _ := scram.NewTLSServerEndpointBinding(&tls.ConnectionState{PeerCertificates: []*x509.Certificate{certificate}})
	return binding
}

// verifyPassword runs a SCRAM exchange. Its last message stays in the output.
func (c *connection) verifyPassword(user string, verifier credentials.Verifier) error {
	server, err := scram.SHA256.NewServer(func(string) (scram.StoredCredentials, error) { return verifier.Decode() })
	if err != nil {
		return err
	}
	conversation := server.NewConversationWithChannelBinding(c.server.channelBinding)
	mechanisms := []string{scramMechanism}
	if c.server.channelBinding.IsSupported() {
		mechanisms = []string{boundScramMechanism, scramMechanism}
	}
	first, err := exchangeSASL[*pgproto3.SASLInitialResponse](c, &pgproto3.AuthenticationSASL{AuthMechanisms: mechanisms}, pgproto3.AuthTypeSASL)
	if err != nil {
		return err
	}
	expectedMechanism := scramMechanism
	if strings.HasPrefix(string(first.Data), "p=") {
		expectedMechanism = boundScramMechanism
	}
	challenge, err := conversation.Step(string(first.Data))
	if err != nil || first.AuthMechanism != expectedMechanism {
		return sqlerror.New(sqlerror.ProtocolViolation, "malformed SCRAM message for the mechanism %q", first.AuthMechanism)
	}
	final, err := exchangeSASL[*pgproto3.SASLResponse](c, &pgproto3.AuthenticationSASLContinue{Data: []byte(challenge)}, pgproto3.AuthTypeSASLContinue)
	if err != nil {
		return err
	}
	signature, err := conversation.Step(string(final.Data))
	if err != nil || !conversation.Valid() {
		return sqlerror.New(sqlerror.InvalidPassword, "password authentication failed for user %q", user)
	}
	c.output.send(&pgproto3.AuthenticationSASLFinal{Data: []byte(signature)})
	return nil
}

// exchangeSASL sends request, which has authType, and returns the client's response.
func exchangeSASL[Response pgproto3.FrontendMessage](c *connection, request pgproto3.BackendMessage, authType uint32) (response Response, err error) {
	c.output.send(request)
	if err := c.output.flush(); err != nil {
		return response, err
	}
	if err := c.backend.SetAuthType(authType); err != nil {
		return response, err
	}
	if _, err := c.messages.beginMessage(); err != nil {
		return response, convertReceiveError(err)
	}
	message, err := c.backend.Receive()
	if err != nil {
		return response, convertReceiveError(err)
	}
	response, isExpected := message.(Response)
	if !isExpected {
		return response, sqlerror.New(sqlerror.ProtocolViolation, "expected a SASL response, but received %T", message)
	}
	return response, nil
}
