package main

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"tessel/internal/credentials"
	"tessel/internal/localcluster"
	"tessel/internal/pgtest"
	"tessel/internal/workload/client"
)

// securedCluster is a local cluster with one node of each role.
type securedCluster struct {
	*localcluster.Cluster
	directory, startOutput string
	gateway, meta          *localcluster.Node
}

func startSecuredCluster(t *testing.T) securedCluster {
	// The path needs escaping in a URL.
	directory, options := filepath.Join(t.TempDir(), "a b,c&d"), localcluster.NewOptions()
	require.NoError(t, options.ChooseFreePorts())
	output := requireSuccess(t, "cluster", "start", "--data-dir", directory, "--metas", "1", "--stores", "1",
		"--memory-limit", "1GiB", "--base-port", strconv.Itoa(options.BasePort))
	t.Cleanup(func() { requireSuccess(t, "cluster", "stop", "--data-dir", directory) })
	cluster, err := localcluster.Open(directory)
	require.NoError(t, err)
	return securedCluster{cluster, directory, output, cluster.Nodes[0], cluster.Nodes[1]}
}

func parseURL(t *testing.T, text string) *url.URL {
	parsed, err := url.Parse(text)
	require.NoError(t, err)
	return parsed
}

func replaceUser(t *testing.T, text string, user *url.Userinfo) string {
	parsed := parseURL(t, text)
	parsed.User = user
	return parsed.String()
}

func runSQL(ctx context.Context, sqlURL, sql string) error {
	conn, err := pgx.Connect(ctx, sqlURL)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }() // The statement's result is what counts.
	_, err = conn.Exec(ctx, sql)
	return err
}

func runPsql(t *testing.T, sqlURL, input string) (string, error) {
	command := exec.CommandContext(t.Context(), pgtest.FindProgram(t, "psql"), "-XAtw", "-v", "ON_ERROR_STOP=1", sqlURL)
	command.Stdin = strings.NewReader(input)
	output, err := command.CombinedOutput()
	return strings.TrimSpace(string(output)), err
}

func getHTTPStatus(t *testing.T, httpURL string) int {
	response, err := http.Get(httpURL)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

const dashboardPassword = "pässword with spaces"

func TestClusterIsClosedByDefault(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t)
	require.NoError(t, runSQL(t.Context(), c.gateway.SQLURL, `CREATE TABLE cards (number text PRIMARY KEY); INSERT INTO cards VALUES ('4111111111111111');
		CREATE USER dashboard PASSWORD '`+dashboardPassword+`' IN ROLE pg_read_all_data; CREATE USER passwordless; CREATE ROLE locked PASSWORD 'locked'`))
	t.Run("SQL logins", c.testSQLLogins)
	t.Run("read-only role", c.testReadOnlyRole)
	t.Run("cancel request", c.testCancelRequest)
	t.Run("end of TLS", c.testCancelRequestEndsWithCloseNotify)
	t.Run("HTTP", c.testHTTP)
	t.Run("foreign nodes", c.testForeignNodes)
	t.Run("secrets", c.testSecretsStayPrivate)
}

func (c securedCluster) testSQLLogins(t *testing.T) {
	require.Contains(t, c.startOutput, "psql '"+c.gateway.SQLPassfileURL+"'")
	for _, sqlURL := range []string{c.gateway.SQLURL, c.gateway.SQLPassfileURL, c.gateway.SQLURL + "&channel_binding=require", c.gateway.SQLURL + "&channel_binding=disable"} {
		output, err := runPsql(t, sqlURL, "SELECT current_user")
		require.NoError(t, err, output)
		require.Equal(t, "tessel", output)
		require.NoError(t, runSQL(t.Context(), sqlURL, "SELECT 1"))
	}
	for _, user := range []string{"tessel", "dashboard", "passwordless", "locked", "absent"} {
		for _, password := range []string{"wrong", ""} {
			err := runSQL(t.Context(), replaceUser(t, c.gateway.SQLURL, url.UserPassword(user, password)), "SELECT 1")
			require.ErrorContains(t, err, `password authentication failed for user "`+user+`" (SQLSTATE 28P01)`)
		}
	}
	require.ErrorContains(t, runSQL(t.Context(), replaceUser(t, c.gateway.SQLURL, url.UserPassword("locked", "locked")), ""), "not permitted to log in")
	require.ErrorContains(t, runSQL(t.Context(), strings.Replace(c.gateway.SQLURL, "verify-full", "disable", 1), ""), "the gateway requires TLS")
}

func (c securedCluster) testReadOnlyRole(t *testing.T) {
	sqlURL := replaceUser(t, c.gateway.SQLURL, url.UserPassword("dashboard", dashboardPassword))
	output, err := runPsql(t, sqlURL, "SELECT count(*) FROM cards;\nDELETE FROM cards;")
	require.Error(t, err)
	require.Equal(t, "1\nERROR:  permission denied for table cards", output)

	verifier, err := credentials.NewVerifier("changed")
	require.NoError(t, err)
	require.NoError(t, runSQL(t.Context(), sqlURL, "ALTER USER dashboard PASSWORD '"+string(verifier)+"'"))
	require.Equal(t, "28P01", client.GetSQLState(runSQL(t.Context(), sqlURL, "")))
	require.NoError(t, runSQL(t.Context(), replaceUser(t, sqlURL, url.UserPassword("dashboard", "changed")), "TABLE cards"))
}

// The statement is slow enough for the gateway to read ahead, which it interrupts with a deadline.
func (c securedCluster) testCancelRequest(t *testing.T) {
	conn, err := pgx.Connect(t.Context(), c.gateway.SQLURL)
	require.NoError(t, err)
	timer := time.AfterFunc(time.Second, func() { _ = conn.PgConn().CancelRequest(t.Context()) }) // The statement shows the effect.
	defer timer.Stop()
	_, err = conn.Exec(t.Context(), "SELECT pg_sleep(60)")
	require.Equal(t, "57014", client.GetSQLState(err))
	require.NoError(t, conn.Ping(t.Context()))
	require.NoError(t, conn.Close(t.Context()))
}

// eofRecorder notes whether a read has met the end of the socket.
type eofRecorder struct {
	net.Conn
	hasEOF bool
}

func (r *eofRecorder) Read(buffer []byte) (int, error) {
	count, err := r.Conn.Read(buffer)
	r.hasEOF = r.hasEOF || errors.Is(err, io.EOF)
	return count, err
}

// From version 17, libpq sends a cancel request over TLS, and reports a failure if the socket ends without the alert.
func (c securedCluster) testCancelRequestEndsWithCloseNotify(t *testing.T) {
	config, err := pgx.ParseConfig(c.gateway.SQLURL)
	require.NoError(t, err)
	socket, err := net.Dial("tcp", parseURL(t, c.gateway.SQLURL).Host)
	require.NoError(t, err)
	defer func() { require.NoError(t, socket.Close()) }()
	send := func(destination io.Writer, message pgproto3.FrontendMessage) {
		frontend := pgproto3.NewFrontend(nil, destination)
		frontend.Send(message)
		require.NoError(t, frontend.Flush())
	}
	send(socket, &pgproto3.SSLRequest{})
	_, err = socket.Read(make([]byte, 1))
	require.NoError(t, err)
	recorder := &eofRecorder{Conn: socket}
	encrypted := tls.Client(recorder, config.TLSConfig)
	send(encrypted, &pgproto3.CancelRequest{SecretKey: make([]byte, 4)})
	_, err = io.ReadAll(encrypted)
	require.NoError(t, err)
	require.False(t, recorder.hasEOF)
}

func (c securedCluster) testHTTP(t *testing.T) {
	secrets, err := c.LoadCredentials()
	require.NoError(t, err)
	const allowed, denied = http.StatusOK, http.StatusUnauthorized
	for _, node := range c.Nodes {
		waitUntilServing(t, node.HTTPURL+"/ready")
		for user, expected := range map[*url.Userinfo][]int{
			nil: {allowed, allowed, denied, denied, denied},
			url.UserPassword("admin", secrets.HTTPMetricsPassword):   {allowed, allowed, denied, denied, denied},
			url.UserPassword("absent", ""):                           {allowed, allowed, denied, denied, denied},
			url.UserPassword("metrics", secrets.HTTPMetricsPassword): {allowed, allowed, allowed, denied, denied},
			parseURL(t, node.HTTPURL).User:                           {allowed, allowed, allowed, allowed, http.StatusNotFound},
		} {
			for i, path := range []string{"/health", "/ready", "/metrics", "/debug/pprof/heap", "/absent"} {
				require.Equal(t, expected[i], getHTTPStatus(t, replaceUser(t, node.HTTPURL, user)+path), "%s on %s as %s", path, node.Name, user.Username())
			}
		}
	}
}

func findFreeAddress(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	return listener.Addr().String()
}

func waitForLog(t *testing.T, path, expected string) {
	t.Helper()
	require.Eventually(t, func() bool {
		content, err := os.ReadFile(path)
		return err == nil && strings.Contains(string(content), expected)
	}, time.Minute, 50*time.Millisecond, "%s lacks %q", path, expected)
}

// startNode runs a node until the test ends, and returns the path of its log.
func startNode(t *testing.T, arguments ...string) string {
	log, err := os.Create(filepath.Join(t.TempDir(), "node.log"))
	require.NoError(t, err)
	command := newTesselCommand(arguments...)
	command.Stderr = log
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		require.NoError(t, command.Process.Kill())
		require.ErrorContains(t, command.Wait(), "killed")
		require.NoError(t, log.Close())
	})
	return log.Name()
}

func (c securedCluster) testForeignNodes(t *testing.T) {
	foreign := credentials.Directory(t.TempDir())
	requireSuccess(t, "credentials", "create", "--dir", string(foreign))
	startJoiningNode := func(name string, arguments ...string) (logPath, readyURL string) {
		httpAddress := findFreeAddress(t)
		return startNode(t, append(arguments, "--name", name, "--data-dir", t.TempDir(), "--listen", "127.0.0.1:0", "--http-listen", httpAddress,
			"--join", c.meta.Address, "--memory-limit", "128MiB")...), "http://" + httpAddress + "/ready"
	}
	_, uncertifiedURL := startJoiningNode("uncertified", "store")
	waitForLog(t, c.meta.GetLogPath(), "first record does not look like a TLS handshake")
	foreignLog, foreignURL := startJoiningNode("foreign", "store", "--credentials-dir", foreign.GetNodePath())
	memberLog, memberURL := startJoiningNode("member", "gateway", "--credentials-dir", filepath.Join(c.directory, "credentials", "node"))
	waitForLog(t, foreignLog, "certificate signed by unknown authority")
	waitForLog(t, memberLog, "node is ready")
	require.Equal(t, http.StatusServiceUnavailable, getHTTPStatus(t, uncertifiedURL))
	require.Equal(t, http.StatusServiceUnavailable, getHTTPStatus(t, foreignURL))
	require.Equal(t, http.StatusOK, getHTTPStatus(t, memberURL))
	output, err := runPsql(t, c.gateway.SQLURL, "SELECT name FROM tessel.nodes WHERE role <> 'meta' ORDER BY 1")
	require.NoError(t, err, output)
	require.Equal(t, "gateway-1\nmember\nstore-1", output)

	password, _ := parseURL(t, c.gateway.SQLURL).User.Password()
	require.ErrorContains(t, runSQL(t.Context(), foreign.FormatSQLURL(c.gateway.Address, password), ""), "certificate signed by unknown authority")
}

func (c securedCluster) testSecretsStayPrivate(t *testing.T) {
	require.Equal(t, "23505", client.GetSQLState(runSQL(t.Context(), c.gateway.SQLURL, "INSERT INTO cards VALUES ('4111111111111111')")))
	sqlPassword, _ := parseURL(t, c.gateway.SQLURL).User.Password()
	httpPassword, _ := parseURL(t, c.gateway.HTTPURL).User.Password()
	texts := []string{c.startOutput}
	for _, suffix := range []string{"&sslmode=wrong", "&unknown_setting=1"} {
		output, err := runTessel("workload", "churn", "--url", c.gateway.SQLURL+suffix)
		require.Error(t, err, output)
		texts = append(texts, output)
	}
	for _, node := range c.Nodes {
		for _, path := range []string{node.GetLogPath(), "/proc/" + strconv.Itoa(node.PID) + "/cmdline"} {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			texts = append(texts, string(content))
		}
	}
	for _, secret := range []string{sqlPassword, httpPassword, dashboardPassword, "4111111111111111"} {
		require.NotContains(t, strings.Join(texts, "\n"), secret)
	}
	for _, root := range []string{"credentials", "cluster.json"} {
		require.NoError(t, filepath.Walk(filepath.Join(c.directory, root), func(path string, info fs.FileInfo, err error) error {
			require.NoError(t, err)
			require.Zero(t, info.Mode().Perm()&0o077, path)
			return nil
		}))
	}
}

func TestNodeRefusesToStartUnprotected(t *testing.T) {
	t.Parallel()
	const expected = "is not a loopback address, so the node needs certificates"
	// No command gets as far as using these addresses.
	requireFailure(t, expected, "gateway", "--listen", "0.0.0.0:0")
	requireFailure(t, expected, "gateway", "--listen", "127.0.0.1:0", "--http-listen", ":0")
	requireFailure(t, expected, "meta", "--data-dir", t.TempDir(), "--listen", "0.0.0.0:0", "--advertise", "127.0.0.1:1")
	requireFailure(t, "ca.crt: no such file", "gateway", "--credentials-dir", t.TempDir())
	requireFailure(t, "ca.crt: no such file", "gateway", "--credentials-dir", "")
	requireFailure(t, "none of the others can be", "gateway", "--credentials-dir", t.TempDir(), "--insecure")
}
