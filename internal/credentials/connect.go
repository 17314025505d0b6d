package credentials

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// PrepareLogin applies SASLprep to the password of config. pgx itself normalizes to NFC, but a verifier has NFKC.
func PrepareLogin(config *pgx.ConnConfig) { config.Password = preparePassword(config.Password) }

// Connect is pgx.Connect with PrepareLogin.
func Connect(ctx context.Context, url string) (*pgx.Conn, error) {
	config, err := pgx.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	PrepareLogin(config)
	return pgx.ConnectConfig(ctx, config)
}
