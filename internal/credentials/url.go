package credentials

import (
	"net/url"
	"strings"
)

// FormatSQLURL returns the URL with which Administrator connects to the gateway at address.
// If password is empty, the URL names the password file instead, and holds no secret.
func (d Directory) FormatSQLURL(address, password string) string {
	user, query := url.UserPassword(Administrator, password), "sslmode=verify-full&sslrootcert="+escapePath(d.GetAuthorityPath())
	if password == "" {
		user, query = url.User(Administrator), query+"&passfile="+escapePath(d.GetPassfilePath())
	}
	return (&url.URL{Scheme: "postgres", User: user, Host: address, Path: "/tessel", RawQuery: query}).String()
}

// escapePath returns a query value that stays readable. libpq does not decode "+" to a space.
func escapePath(path string) string {
	return strings.NewReplacer("+", "%20", "%2F", "/").Replace(url.QueryEscape(path))
}
