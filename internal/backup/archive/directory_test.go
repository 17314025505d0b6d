package archive

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
)

func TestBackupUnderSeveralNewDirectoriesSurvivesPowerLoss(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	destination, err := Open(&protocol.BackupLocation{Url: "/backups/2027/01/09"}, fileSystem)
	require.NoError(t, err)
	defer destination.Close()
	require.NoError(t, destination.Create(t.Context()))
	require.NoError(t, destination.WriteManifest(t.Context(), &Manifest{}))
	_, err = fileSystem.CrashClone(vfs.CrashCloneCfg{}).Stat("/backups/2027/01/09/" + ManifestName)
	require.NoError(t, err)
}
