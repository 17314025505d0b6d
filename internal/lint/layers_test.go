package lint_test

import (
	"go/build"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const importPrefix = "tessel/internal/"

var (
	packageNamePattern = regexp.MustCompile("`([a-z/]+)`")
	// testSupportPattern matches the packages that belong to the top row, wherever their parent is.
	testSupportPattern = regexp.MustCompile(`(test|mock|memnet)$`)
)

// layerTable maps each listed package to its row, counted from the top.
type layerTable map[string]int

func readLayerTable(t *testing.T) layerTable {
	document, err := os.ReadFile("../../docs/architecture.md")
	require.NoError(t, err)
	_, section, isFound := strings.Cut(string(document), "| Layer | Packages |")
	require.True(t, isFound)
	section, _, _ = strings.Cut(section, "\n\n")
	layers := layerTable{}
	for row, line := range strings.Split(section, "\n") {
		for _, match := range packageNamePattern.FindAllStringSubmatch(line, -1) {
			assert.DirExists(t, filepath.Join("..", match[1]))
			layers[match[1]] = row
		}
	}
	return layers
}

// findRow returns the row of the package or of its nearest listed parent.
func (l layerTable) findRow(name string) (row int, isListed bool) {
	if testSupportPattern.MatchString(name) {
		return l["testcluster"], true
	}
	for ; name != "." && !isListed; name = path.Dir(name) {
		row, isListed = l[name]
	}
	return row, isListed
}

func TestPackagesFollowTheLayersOfTheArchitectureGuide(t *testing.T) {
	layers := readLayerTable(t)
	err := fs.WalkDir(os.DirFS(".."), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		parsed, err := build.ImportDir(filepath.Join("..", name), 0)
		if len(parsed.GoFiles) == 0 {
			return nil
		}
		assert.NotEmpty(t, parsed.Doc, "%s has no package comment", name)
		row, isListed := layers.findRow(name)
		assert.True(t, isListed, "%s is missing from the table of layers", name)
		for _, importPath := range parsed.Imports {
			if imported, isInternal := strings.CutPrefix(importPath, importPrefix); isInternal {
				importedRow, _ := layers.findRow(imported)
				assert.GreaterOrEqual(t, importedRow, row, "%s imports %s from a higher layer", name, imported)
			}
		}
		return err
	})
	require.NoError(t, err)
}
