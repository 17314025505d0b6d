// Package localcluster runs a cluster on one machine, with each node as a detached process on loopback.
//
// The cluster's directory holds cluster.json, the directory credentials and, for each node NAME, the data
// directory NAME, the log NAME.log and the lock file NAME.lock. A node's process inherits the lock and holds it
// until it exits, so a process ID in cluster.json is signaled only while it still belongs to that node.
package localcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"tessel/internal/credentials"
	"tessel/internal/sqlerror"
	"tessel/internal/timeutil"
)

const (
	manifestName    = "cluster.json"
	manifestVersion = 1
	startTimeout    = 3 * time.Minute
	pollInterval    = 50 * time.Millisecond
)

// Cluster is the content of cluster.json.
type Cluster struct {
	Version int     `json:"version"`
	Options Options `json:"options"`
	Nodes   []*Node `json:"nodes"`
	// SyncCounterDirectoryName is the cluster's directory in /dev/shm. Release 0.1.0 left it empty.
	SyncCounterDirectoryName string `json:"mirror_name,omitempty"`

	directory string
	// defaultMemoryLimit replaces an Options.MemoryLimit of 0.
	defaultMemoryLimit int64
}

// Open reads the cluster in directory. The error wraps fs.ErrNotExist if there is none.
func Open(directory string) (*Cluster, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(directory, manifestName)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%s holds no cluster: %w", directory, err)
	}
	cluster := &Cluster{directory: directory}
	if err := json.Unmarshal(content, cluster); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	if cluster.Version != manifestVersion {
		return nil, fmt.Errorf("%s has version %d, but this binary reads version %d", path, cluster.Version, manifestVersion)
	}
	for _, node := range cluster.Nodes {
		node.DataDir = filepath.Join(directory, node.Name) // The directory may have been moved or copied.
	}
	return cluster, nil
}

// Create writes the manifest of a new cluster into directory, without starting it.
func Create(directory string, options Options) (*Cluster, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{Version: manifestVersion, Options: options, Nodes: options.buildNodes(directory), SyncCounterDirectoryName: generateSyncCounterDirectoryName(), directory: directory}
	for _, node := range cluster.Nodes {
		if err := node.checkPorts(); err != nil {
			return nil, err
		}
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	removeOrphanedSyncCounters()
	return cluster, cluster.save()
}

func (c *Cluster) save() error {
	content, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(c.directory, manifestName), append(content, '\n'), 0o600)
}

// update runs change on the current manifest and saves it, excluding other commands on the same cluster.
func (c *Cluster) update(change func() error) (err error) {
	lock := flock.New(filepath.Join(c.directory, "cluster.lock"))
	if err := lock.Lock(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Unlock()) }()
	current, err := Open(c.directory)
	if err != nil {
		return err
	}
	for i, node := range current.Nodes {
		known := c.Nodes[i]
		known.PID, known.SQLURL, known.SQLPassfileURL, known.HTTPURL = node.PID, node.SQLURL, node.SQLPassfileURL, node.HTTPURL
	}
	return errors.Join(change(), c.save())
}

// Start runs executable for every node that is not running, and waits until every gateway answers SQL.
// If it fails, it stops the nodes that it started.
func (c *Cluster) Start(ctx context.Context, executable string) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	c.linkSyncCounterDirectory()
	var started []*Node
	err := c.update(func() error {
		if err := errors.Join(c.findDefaultMemoryLimit(), c.prepareCredentials()); err != nil {
			return err
		}
		for _, node := range c.Nodes {
			if err := node.start(executable, c.getArguments(node), c.getEnvironment(node), cancel); err == nil {
				started = append(started, node)
			} else if !errors.Is(err, errAlreadyRunning) {
				return err
			}
		}
		return c.prepareCredentials(started...)
	})
	if err == nil {
		err = c.waitForSQL(ctx)
	}
	if err != nil {
		return errors.Join(err, stopNodes(started))
	}
	return nil
}

// Restart kills the named node if it runs, and starts it again without waiting for it.
func (c *Cluster) Restart(executable, name string) error {
	node, err := c.FindNode(name)
	if err != nil {
		return err
	}
	c.linkSyncCounterDirectory()
	return c.update(func() error {
		if err := errors.Join(c.findDefaultMemoryLimit(), c.prepareCredentials(node)); err != nil {
			return err
		}
		if err := node.Kill(); err != nil {
			return err
		}
		return node.start(executable, c.getArguments(node), c.getEnvironment(node), func(error) {})
	})
}

// WaitForListener returns once the named node, if it is a gateway, accepts connections. Those wait until it has joined.
func (c *Cluster) WaitForListener(ctx context.Context, name string) error {
	node, err := c.FindNode(name)
	if err != nil || node.Role != RoleGateway {
		return err
	}
	for {
		if conn, err := new(net.Dialer).DialContext(ctx, "tcp", node.Address); err == nil {
			return conn.Close()
		} else if isRunning, err := node.IsRunning(); !isRunning {
			return errors.Join(err, fmt.Errorf("%s has ended; the last line of %s is: %s", name, node.GetLogPath(), node.readLastLogLine()))
		} else if !timeutil.Sleep(ctx, pollInterval) {
			return ctx.Err()
		}
	}
}

// Stop ends every node, paused ones too.
func (c *Cluster) Stop() error {
	return c.update(func() error { return stopNodes(c.Nodes) })
}

// stopNodes kills the nodes. Everything that they have acknowledged is on disk, so they need no orderly shutdown.
func stopNodes(nodes []*Node) error {
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(node.Kill)
	}
	return group.Wait()
}

// FindNode returns the node with the name.
func (c *Cluster) FindNode(name string) (*Node, error) {
	index := slices.IndexFunc(c.Nodes, func(node *Node) bool { return node.Name == name })
	if index < 0 {
		return nil, fmt.Errorf("%s lists no node named %q", filepath.Join(c.directory, manifestName), name)
	}
	return c.Nodes[index], nil
}

// GetSQLURLs returns the connection URL of each gateway, with the password.
func (c *Cluster) GetSQLURLs() (urls []string) {
	for _, node := range c.Nodes {
		if node.Role == RoleGateway {
			urls = append(urls, node.SQLURL)
		}
	}
	return urls
}

// FormatPsqlCommand returns the shell command that connects to the first gateway. It holds no password.
func (c *Cluster) FormatPsqlCommand() string { return "psql '" + c.Nodes[0].SQLPassfileURL + "'" }

// DescribeConsole returns a line with the address of the first gateway's console. It holds no password.
func (c *Cluster) DescribeConsole() string {
	line := "Console: http://" + c.Nodes[0].getHTTPAddress()
	if !c.Options.IsInsecure {
		line += fmt.Sprintf(" (user %s, password in %s)", credentials.HTTPAdminUser, c.getCredentialsDirectory().GetHTTPAdminPasswordPath())
	}
	return line
}

func (c *Cluster) waitForSQL(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, startTimeout,
		fmt.Errorf("the cluster did not answer SQL within %s; see the logs in %s", startTimeout, c.directory))
	defer cancel()
	for _, url := range c.GetSQLURLs() {
		for err := checkServing(ctx, url); err != nil; err = checkServing(ctx, url) {
			if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && refusal.Code == string(sqlerror.InvalidPassword) {
				return fmt.Errorf("%w: after a change of the password, run 'tessel credentials create --dir %s'", refusal, c.getCredentialsDirectory())
			}
			if !timeutil.Sleep(ctx, pollInterval) {
				return context.Cause(ctx)
			}
		}
	}
	return nil
}

// checkServing returns nil if the gateway can read the catalog, which needs both meta and the stores.
func checkServing(ctx context.Context, url string) error {
	conn, err := pgx.Connect(ctx, url)
	if err != nil {
		return err
	}
	_, err = conn.Exec(ctx, "SELECT count(*) FROM tessel.regions")
	return errors.Join(err, conn.Close(ctx))
}
