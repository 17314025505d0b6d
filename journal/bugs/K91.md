# K91: A damaged backup manifest is reported as another release's format

Status: fixed

- **Found by:** independent testing of damaged disks
- **Symptom:** One flipped bit in the name of `format_version` gave 0A000 with version 0, not XX001.
- **Cause:** An absent field counted as a version.
- **Fix:** A version below 1 is damage. A flip that turns the digit into a higher one cannot be told from a newer format, so that error's hint names both causes.
- **Cost:** None known.
- **Test:** `TestManifestWithoutFormatVersionIsDamaged` in `internal/integration/backup`
