# K208: A stalled upload fails the backup

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** One upload whose connection fell silent failed the backup after 5 minutes, without a second attempt. So did the silent body of an error response.
- **Cause:** The fix of K131 timed only the body of a successful download.
- **Fix:** The idle timeout belongs to the connection, so it covers every body in both directions. The client library repeats the request.
- **Cost:** None.
- **Test:** `TestStalledUploadIsRepeated` in `internal/backup/archive`
