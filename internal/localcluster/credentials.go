package localcluster

import (
	"errors"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"

	"tessel/internal/credentials"
)

func (c *Cluster) getCredentialsDirectory() credentials.Directory {
	return credentials.Directory(filepath.Join(c.directory, "credentials"))
}

// LoadCredentials returns the credentials of the nodes, or nil if the cluster is insecure.
func (c *Cluster) LoadCredentials() (*credentials.Node, error) {
	if c.Options.IsInsecure {
		return nil, nil
	}
	return credentials.LoadNode(c.getCredentialsDirectory().GetNodePath())
}

// prepareCredentials creates the credentials if the cluster has none, and sets the URLs of the started nodes.
// Any other node keeps the passwords that it has started with.
func (c *Cluster) prepareCredentials(started ...*Node) error {
	if c.Options.IsInsecure {
		for _, node := range started {
			sqlURL := "postgres://" + credentials.Administrator + "@" + node.Address + "/tessel?sslmode=disable"
			node.setURLs(nil, sqlURL, sqlURL)
		}
		return nil
	}
	directory := c.getCredentialsDirectory()
	if _, err := os.Stat(string(directory)); errors.Is(err, fs.ErrNotExist) {
		if err := directory.Create(nil, credentials.DefaultValidity); err != nil {
			return err
		}
	}
	secrets, err := c.LoadCredentials()
	if err != nil {
		return err
	}
	password, err := directory.ReadAdministratorPassword()
	if err != nil {
		return err
	}
	for _, node := range started {
		node.setURLs(url.UserPassword(credentials.HTTPAdminUser, secrets.HTTPAdminPassword),
			directory.FormatSQLURL(node.Address, password), directory.FormatSQLURL(node.Address, ""))
	}
	return nil
}

func (n *Node) setURLs(httpUser *url.Userinfo, sqlURL, sqlPassfileURL string) {
	n.HTTPURL = (&url.URL{Scheme: "http", User: httpUser, Host: n.getHTTPAddress()}).String()
	if n.Role == RoleGateway {
		n.SQLURL, n.SQLPassfileURL = sqlURL, sqlPassfileURL
	}
}
