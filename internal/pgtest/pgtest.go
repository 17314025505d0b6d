// Package pgtest starts a temporary PostgreSQL server as a reference for tests.
//
// The server has the locale C, the encoding UTF8 and the time zone UTC. It listens
// on a free loopback port and is removed when the test ends. If the test runs as
// root, which PostgreSQL refuses, the server runs as the user nobody.
package pgtest

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
)

const (
	// binaryDirectoryVariable names an environment variable that overrides the search for initdb.
	binaryDirectoryVariable = "TESSEL_POSTGRES_BIN"
	// debianBinaryDirectory holds the version whose behavior Tessel follows.
	debianBinaryDirectory = "/usr/lib/postgresql/15/bin"
	startupTimeout        = time.Minute
	pollInterval          = 20 * time.Millisecond
)

// Server is a running PostgreSQL server.
type Server struct {
	// URL connects to the database postgres as its superuser, who has the name of Tessel's.
	URL string

	dataDirectory string
	settings      []string
	credential    *syscall.Credential
	// stop ends the current process with a signal, and waits for its exit.
	stop func(syscall.Signal)
}

// Start starts a server, which takes about a second. It fails the test if
// PostgreSQL is not installed. It cannot be used inside a synctest bubble.
// Each of settings has the form "--name=value".
func Start(t testing.TB, settings ...string) *Server {
	t.Helper()
	server := newServer(t, settings)
	output, err := server.newCommand(FindProgram(t, "initdb"), "--locale=C", "--encoding=UTF8", "--username=tessel", "--auth=trust", "--no-sync", "-D").CombinedOutput()
	require.NoError(t, err, "initdb failed: %s", output)
	server.start(t)
	return server
}

// StartClone restarts s under a new URL, and returns a server with a copy of its files, including its replication slots. With isPromoted, that has a new timeline.
func (s *Server) StartClone(t testing.TB, isPromoted bool) *Server {
	t.Helper()
	clone := newServer(t, s.settings)
	s.stop(syscall.SIGINT)
	require.NoError(t, os.Remove(filepath.Join(s.dataDirectory, "server.log"))) // It belongs to this process's user.
	output, err := clone.newCommand("cp", "-a", s.dataDirectory+"/.").CombinedOutput()
	require.NoError(t, err, "cp failed: %s", output)
	s.start(t)
	if isPromoted {
		require.NoError(t, os.WriteFile(filepath.Join(clone.dataDirectory, "standby.signal"), nil, 0o644))
	}
	if clone.start(t); isPromoted {
		_, err := clone.Connect(t).Exec(t.Context(), "SELECT pg_promote()")
		require.NoError(t, err)
	}
	return clone
}

// RestartAsStandby restarts s under a new URL, as a hot standby without a primary.
func (s *Server) RestartAsStandby(t testing.TB) {
	t.Helper()
	s.stop(syscall.SIGINT)
	require.NoError(t, os.WriteFile(filepath.Join(s.dataDirectory, "standby.signal"), nil, 0o644))
	s.start(t)
}

func newServer(t testing.TB, settings []string) *Server {
	t.Helper()
	// The parents of t.TempDir are not accessible to another user.
	dataDirectory, err := os.MkdirTemp("", "tessel-postgres-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(dataDirectory)) })
	return &Server{dataDirectory: dataDirectory, settings: settings, credential: dropPrivileges(t, dataDirectory)}
}

// newCommand adds the data directory as the last argument.
func (s *Server) newCommand(path string, arguments ...string) *exec.Cmd {
	command := exec.Command(path, append(arguments, s.dataDirectory)...)
	command.Dir, command.SysProcAttr = s.dataDirectory, &syscall.SysProcAttr{Credential: s.credential}
	return command
}

// start sets URL, with a new port.
func (s *Server) start(t testing.TB) {
	t.Helper()
	port := findFreePort(t)
	s.URL = fmt.Sprintf("postgres://tessel@127.0.0.1:%s/postgres?sslmode=disable", port)
	postgres := s.newCommand(FindProgram(t, "postgres"), slices.Concat([]string{"--listen_addresses=127.0.0.1", "--port=" + port, "--unix_socket_directories=",
		"--timezone=UTC", "--fsync=off", "--jit=off", "--log_min_messages=fatal"}, s.settings, []string{"-D"})...)
	log, err := os.Create(filepath.Join(s.dataDirectory, "server.log"))
	require.NoError(t, err)
	postgres.Stderr = log
	require.NoError(t, postgres.Start())
	require.NoError(t, log.Close())
	exited := make(chan struct{})
	go func() {
		// The log explains an early exit better than the status does.
		_ = postgres.Wait()
		close(exited)
	}()
	stop := func(signal syscall.Signal) {
		_ = postgres.Process.Signal(signal) // It fails only if the server has exited.
		<-exited
	}
	s.stop = stop
	t.Cleanup(func() { stop(syscall.SIGQUIT) }) // That is the immediate shutdown.
	if err := s.waitUntilReady(t.Context(), exited); err != nil {
		output, _ := os.ReadFile(log.Name())
		t.Fatalf("PostgreSQL did not start: %v\n%s", err, output)
	}
}

// Connect opens a connection that is closed when the test ends.
func (s *Server) Connect(t testing.TB) *pgx.Conn {
	t.Helper()
	connection, err := pgx.Connect(t.Context(), s.URL)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close(context.Background())) })
	return connection
}

func (s *Server) waitUntilReady(ctx context.Context, exited <-chan struct{}) error {
	ctx, cancel := context.WithTimeout(ctx, startupTimeout)
	defer cancel()
	for {
		connection, err := pgx.Connect(ctx, s.URL)
		if err == nil {
			return connection.Close(ctx)
		}
		select {
		case <-exited:
			return fmt.Errorf("the server exited: %w", err)
		case <-ctx.Done():
			return err
		case <-time.After(pollInterval):
		}
	}
}

func findBinaryDirectory(t testing.TB) string {
	t.Helper()
	if directory := os.Getenv(binaryDirectoryVariable); directory != "" {
		return directory
	}
	for _, candidate := range []string{filepath.Join(debianBinaryDirectory, "initdb"), "initdb"} {
		if path, err := exec.LookPath(candidate); err == nil {
			return filepath.Dir(path)
		}
	}
	t.Fatalf("this test needs PostgreSQL 15: install it (apt-get install postgresql-15), or set %s to the directory that holds initdb",
		binaryDirectoryVariable)
	return ""
}

// dropPrivileges gives dataDirectory to the user nobody and returns that user if
// this process is root. Otherwise it returns nil.
func dropPrivileges(t testing.TB, dataDirectory string) *syscall.Credential {
	t.Helper()
	if os.Geteuid() != 0 {
		return nil
	}
	nobody, err := user.Lookup("nobody")
	require.NoError(t, err)
	userID, err := strconv.Atoi(nobody.Uid)
	require.NoError(t, err)
	groupID, err := strconv.Atoi(nobody.Gid)
	require.NoError(t, err)
	require.NoError(t, os.Chown(dataDirectory, userID, groupID))
	return &syscall.Credential{Uid: uint32(userID), Gid: uint32(groupID)}
}

// FindProgram returns the path of one of PostgreSQL's programs, such as psql.
func FindProgram(t testing.TB, name string) string {
	return filepath.Join(findBinaryDirectory(t), name)
}

func findFreePort(t testing.TB) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	return strconv.Itoa(listener.Addr().(*net.TCPAddr).Port)
}
