package credentials

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/xdg-go/scram"
	"github.com/xdg-go/stringprep"
	"golang.org/x/text/unicode/norm"
)

// PostgreSQL's parameters.
const (
	iterationCount = 4096
	saltLength     = 16
)

var verifierPattern = regexp.MustCompile(`^SCRAM-SHA-256\$([1-9]\d{0,6}):([^$]+)\$([^:]+):(.+)$`)

// Verifier checks a password that it does not reveal. It has the format of PostgreSQL's pg_authid.rolpassword.
type Verifier string

// NewVerifier returns a verifier of password with a random salt.
func NewVerifier(password string) (Verifier, error) {
	client, err := scram.SHA256.NewClientUnprepped("", preparePassword(password), "")
	if err != nil {
		return "", err
	}
	salt := make([]byte, saltLength)
	_, _ = rand.Read(salt) // Documented never to fail.
	stored, err := client.GetStoredCredentialsWithError(scram.KeyFactors{Salt: string(salt), Iters: iterationCount})
	return formatVerifier(salt, stored.StoredKey, stored.ServerKey), err
}

// preparePassword applies SASLprep as libpq does: U+200B becomes a space, the checks precede the
// normalization, and a password that is rejected or becomes empty is used unchanged.
func preparePassword(password string) string {
	profile := stringprep.SASLprep
	profile.Normalize = false
	mapped, err := profile.Prepare(strings.NewReplacer("\u200b", " ", "\u1806", "").Replace(password)) // The library's table B.1 lacks U+1806.
	if err != nil || mapped == "" {
		return password
	}
	return strings.ReplaceAll(norm.NFKC.String(mapped), "\u034f", "") // The library inserts U+034F after 30 combining marks.
}

func formatVerifier(salt, storedKey, serverKey []byte) Verifier {
	encode := base64.StdEncoding.EncodeToString
	return Verifier(fmt.Sprintf("SCRAM-SHA-256$%d:%s$%s:%s", iterationCount, encode(salt), encode(storedKey), encode(serverKey)))
}

// DeriveMock returns a verifier that accepts no password, for a user that has none. Its salt depends
// only on v and user, so a client cannot tell from an exchange with any gateway whether the user exists.
func (v Verifier) DeriveMock(user string) Verifier {
	mac := hmac.New(sha256.New, []byte(v))
	mac.Write([]byte(user))
	zeroKey := make([]byte, sha256.Size)
	return formatVerifier(mac.Sum(nil)[:saltLength], zeroKey, zeroKey)
}

// IsValid reports whether v has the format of a verifier.
func (v Verifier) IsValid() bool {
	_, err := v.Decode()
	return err == nil
}

// Decode returns the server's input to a SCRAM exchange.
func (v Verifier) Decode() (scram.StoredCredentials, error) {
	if fields := verifierPattern.FindStringSubmatch(string(v)); fields != nil {
		iterations, iterationsErr := strconv.Atoi(fields[1])
		salt, saltErr := base64.StdEncoding.DecodeString(fields[2])
		storedKey, storedErr := base64.StdEncoding.DecodeString(fields[3])
		serverKey, serverErr := base64.StdEncoding.DecodeString(fields[4])
		if errors.Join(iterationsErr, saltErr, storedErr, serverErr) == nil && len(storedKey) == sha256.Size && len(serverKey) == sha256.Size {
			return scram.StoredCredentials{KeyFactors: scram.KeyFactors{Salt: string(salt), Iters: iterations}, StoredKey: storedKey, ServerKey: serverKey}, nil
		}
	}
	return scram.StoredCredentials{}, errors.New("malformed SCRAM-SHA-256 verifier")
}
