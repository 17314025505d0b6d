package credentials

import (
	"context"
	"crypto/sha256"

	"github.com/jackc/pgx/v5"
	"golang.org/x/text/secure/precis"
)

// PrepareLogin applies SASLprep to the password of config. pgx itself normalizes to NFC, but a verifier has NFKC.
func PrepareLogin(config *pgx.ConnConfig) {
	config.Password = preparePassword(config.Password)
	if normalized, err := precis.OpaqueString.String(config.Password); err != nil || normalized == config.Password {
		return
	}
	// pgx would change this password, which SASLprep has rejected, but it keeps one with a zero byte. SCRAM uses a password
	// only as a key of HMAC, which hashes a key above the block size and pads one below it with zero bytes.
	if len(config.Password) > sha256.BlockSize {
		key := sha256.Sum256([]byte(config.Password))
		config.Password = string(key[:])
	}
	if len(config.Password) < sha256.BlockSize {
		config.Password += "\x00"
	}
}

// Connect is pgx.Connect with PrepareLogin.
func Connect(ctx context.Context, url string) (*pgx.Conn, error) {
	config, err := pgx.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	PrepareLogin(config)
	return pgx.ConnectConfig(ctx, config)
}
