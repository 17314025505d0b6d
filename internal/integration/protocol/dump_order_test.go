package protocol_test

import (
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/pgtest"
)

// archiveEntry matches an entry of pg_restore --list --verbose, without its owner, and the IDs that it depends on.
var archiveEntry = regexp.MustCompile(`(?m)^(\d+); \d+ \d+ (.*) \S*\n(?:;\tdepends on: (.*)\n)?`)

// listPrerequisites returns for each entry of an archive the entries that pg_restore --jobs runs before it.
func listPrerequisites(t *testing.T, archivePath string) map[string][]string {
	names, directIDs := map[string]string{}, map[string][]string{}
	for _, match := range archiveEntry.FindAllStringSubmatch(runClient(t, archivePath, pgtest.FindProgram(t, "pg_restore"), "--list", "--verbose"), -1) {
		names[match[1]], directIDs[match[1]] = match[2], strings.Fields(match[3])
	}
	prerequisites := map[string][]string{}
	for id, name := range names {
		prerequisites[name] = nil
		for pendingIDs := slices.Clone(directIDs[id]); len(pendingIDs) > 0; pendingIDs = pendingIDs[1:] {
			if next := names[pendingIDs[0]]; next != "" && next != name && !slices.Contains(prerequisites[name], next) {
				prerequisites[name], pendingIDs = append(prerequisites[name], next), append(pendingIDs, directIDs[pendingIDs[0]]...)
			}
		}
	}
	return prerequisites
}

func TestArchiveHasTheDependenciesOfPostgreSQLAndRestoresInParallel(t *testing.T) {
	t.Parallel()
	for _, script := range []string{"dump.psql", "dump_order.psql"} {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			runPsql := func(serverURL string, arguments ...string) {
				runClient(t, serverURL, pgtest.FindProgram(t, "psql"), append([]string{"-Xq", "-v", "ON_ERROR_STOP=1"}, arguments...)...)
			}
			dumpServer := func(serverURL string) (archivePath string) {
				archivePath = filepath.Join(t.TempDir(), "archive")
				runClient(t, serverURL, pgtest.FindProgram(t, "pg_dump"), "--format=directory", "--file", archivePath)
				return archivePath
			}
			postgresURL, tesselURL := pgtest.Start(t).URL, startLoopbackCluster(t)
			runPsql(postgresURL, "-f", "testdata/drivers/"+script)
			runPsql(tesselURL, "-f", "testdata/drivers/"+script)
			archivePath := dumpServer(tesselURL)
			expected, actual := listPrerequisites(t, dumpServer(postgresURL)), listPrerequisites(t, archivePath)
			delete(expected, "COMMENT - DATABASE postgres")
			require.Greater(t, len(expected), 20)
			for name, prerequisites := range expected {
				if assert.Contains(t, slices.Collect(maps.Keys(actual)), name) {
					assert.Subset(t, actual[name], prerequisites, name)
				}
			}
			for _, targetURL := range []string{pgtest.Start(t).URL, startLoopbackCluster(t)} {
				runPsql(targetURL, "-c", "CREATE ROLE auditor")
				runClient(t, targetURL, pgtest.FindProgram(t, "pg_restore"), "--no-owner", "--exit-on-error", "--jobs=4", archivePath, "--dbname")
				require.Subset(t, slices.Collect(maps.Keys(listPrerequisites(t, dumpServer(targetURL)))), slices.Collect(maps.Keys(expected)))
			}
		})
	}
}

func TestDefaultKeepsTheSchemaOfItsSequence(t *testing.T) {
	t.Parallel()
	requireSameOutput(t, pgtest.FindProgram(t, "psql"), "-XqAt", "-v", "ON_ERROR_STOP=1", "-c", `CREATE SCHEMA tenant; CREATE SEQUENCE tenant.s; CREATE SEQUENCE public.s START 100;
		SET search_path = tenant, public; CREATE TABLE items (id int); ALTER TABLE items ADD number bigint DEFAULT nextval('public.s');
		INSERT INTO items (id) VALUES (1); TABLE items`)
}
